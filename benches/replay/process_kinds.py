"""Decides which processes count as production, and which as the shadow."""

import re

# Each kind's pattern over the start of the command line. The first match applies.
SHADOW_PATTERNS = {
    "tracers": r"\S+ sandbox helper tracer",
    "interceptors": r"\S+ sandbox helper interceptor",
    "sandbox_helpers": r"\S+ sandbox helper |\S*\b(bwrap|nft) ",
    "postgresql": r"postgres: |\S*\b(postgres|initdb|psql|pg_\w+) ",
    "worker": r"\S+ worker ",
    "services": r"",
}
PRODUCTION_PATTERNS = {
    "production_postgresql": r"\S+/postgres -D \S+/production-database ",
    "production_service": r"\S+ (\w+ --version=v1|-m (gunicorn|celery)|\S+/main\.cjs) ",
}
# These count for neither side of `cpu_ratio`.
CLUSTER_PATTERNS = {role: rf"\S+ {role} " for role in ("log", "controller", "snapshot")}
ROOT_PATTERNS = (
    {"worker": SHADOW_PATTERNS["worker"]} | PRODUCTION_PATTERNS | CLUSTER_PATTERNS | {"other": ""}
)


def classify_process(command: str, parent_kind: str) -> str:
    """Return the kind of a process. The shadow is the workers and all their descendants."""
    if parent_kind in SHADOW_PATTERNS:
        patterns = SHADOW_PATTERNS
    elif parent_kind in PRODUCTION_PATTERNS:
        # Production decodes its changes only for the follower, and not for its requests.
        return "decoding" if command.startswith("postgres: walsender") else parent_kind
    elif parent_kind in CLUSTER_PATTERNS:
        return parent_kind
    else:
        patterns = ROOT_PATTERNS
    return next(kind for kind, pattern in patterns.items() if re.match(pattern, command))
