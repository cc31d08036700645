# Build from the repository's root: docker build --file deploy/Dockerfile --tag shadowtee .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package shadowtee

FROM debian:bookworm-slim
# A snapshot needs production's major version. Add the packages of production's extensions, such as
# postgresql-17-pgvector, and remove the other versions for a smaller image.
ARG POSTGRESQL_PACKAGES="postgresql-14 postgresql-15 postgresql-16 postgresql-17 postgresql-18"
# Debian has only one version, so these come from the PostgreSQL project's repository. With
# locales-all, text sorts as in production. Unpinned, so that a rebuild gets security updates.
# hadolint ignore=DL3008,SC2086
RUN apt-get update \
    && apt-get install --yes --no-install-recommends \
        bubblewrap ca-certificates locales-all nftables postgresql-common \
    && /usr/share/postgresql-common/pgdg/apt.postgresql.org.sh -y \
    && apt-get install --yes --no-install-recommends $POSTGRESQL_PACKAGES \
    && rm -rf /var/lib/apt/lists/* /var/lib/postgresql \
    && useradd --uid 10001 --user-group --no-create-home shadowtee \
    && install --directory --owner shadowtee --group shadowtee /var/lib/shadowtee
COPY --from=build /source/target/release/shadowtee /source/target/release/shadowtee-example /usr/bin/
USER 10001:10001
ENV SHADOWTEE_CONFIG=/etc/shadowtee/shadowtee.toml SHADOWTEE_LOG_FORMAT=json
# It needs no init process: as PID 1, it reaps orphans and forwards signals.
ENTRYPOINT ["shadowtee"]
