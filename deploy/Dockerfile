# Build from the repository's root: docker build --file deploy/Dockerfile --tag shadowtee .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package shadowtee

FROM debian:bookworm-slim
# Unpinned, so that a rebuild gets Debian's security updates.
# hadolint ignore=DL3008
RUN apt-get update \
    && apt-get install --yes --no-install-recommends bubblewrap ca-certificates nftables postgresql \
    && rm -rf /var/lib/apt/lists/* /var/lib/postgresql \
    && useradd --uid 10001 --user-group --no-create-home shadowtee \
    && install --directory --owner shadowtee --group shadowtee /var/lib/shadowtee
COPY --from=build /source/target/release/shadowtee /source/target/release/shadowtee-example /usr/bin/
USER 10001:10001
ENV SHADOWTEE_CONFIG=/etc/shadowtee/shadowtee.toml SHADOWTEE_LOG_FORMAT=json
ENTRYPOINT ["shadowtee"]
