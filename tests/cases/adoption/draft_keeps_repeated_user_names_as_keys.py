"""ONBOARD-9: a draft prints and keeps user names that are JSON keys in two or more rows.

Trigger:  `posts.reactions` is a map from user names, which `users.username` also has, to a reaction. Each user has
          reacted to two posts. Directus shows it for any such map, since `directus_revisions` repeats each row.
Expected: "no personal value is printed", and "A draft has `known_keys` and `strict_keys`, which prevent" stored
          personal keys (docs/masking.md). `scan --values` finds nothing.
Actual:   The draft has a `tokenize` selector for each name, which keeps the key. So they are stored in clear in the
          snapshot, the controller's log and the agent's settings. `policy check` exits with 0.
Cause:    `into_judge` (crates/audit/src/suggest/keys.rs) takes an object for a map only if most keys occur exactly
          once. `PersonalWords` has only the words of sampled exchanges, and none of the database's personal columns.
Control:  Each user has reacted to one post.

It needs psycopg2.
"""

import json

from cluster import IS_CONTROL
from database_cluster import DatabaseCase, DatabaseCluster
from drafted_policy import start_with_draft
from stored_values import list_stored_values

USER_NAMES = [
    f"{initial}{surname}"
    for initial in "jm"
    for surname in ("kowalski", "okonkwo", "nakamura", "fernandez", "lindqvist", "przybylski")
]
POST_ROWS = ", ".join(
    f"('{json.dumps(dict.fromkeys(USER_NAMES[index : index + 2], 'like'))}')"
    for index in range(0, len(USER_NAMES), 2 if IS_CONTROL else 1)
)

case = DatabaseCase(
    policy="",
    schema=f"""
    CREATE TABLE users (id serial PRIMARY KEY, username text UNIQUE);
    INSERT INTO users (username) SELECT unnest(ARRAY{USER_NAMES});
    CREATE TABLE posts (id serial PRIMARY KEY, reactions jsonb);
    INSERT INTO posts (reactions) VALUES {POST_ROWS};
    """,
)


def check_keys(cluster: DatabaseCluster) -> tuple[bool, str]:
    start_with_draft(cluster, "--database")
    draft = (cluster.directory / "policy.toml").read_text()
    printed_count = sum(name in draft for name in USER_NAMES)
    stored_count = len(list_stored_values(cluster, USER_NAMES))
    return (
        printed_count == stored_count == 0,
        f"expected: no user name; actual: {printed_count} in the draft, {stored_count} stored",
    )


case.run_test(check_keys, starts_shadow=False)
