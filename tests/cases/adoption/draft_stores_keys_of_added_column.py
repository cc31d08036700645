"""ONBOARD-7: under an unedited draft, a JSON column that production adds later stores its personal keys.

Trigger:  `policy suggest` drafts the policy. A migration in production then adds `reactions jsonb`, whose keys are
          user names and postcodes. With `--table`, it adds a table with that column. With `--text`, a text column
          that was empty in the sample gets the same JSON.
Expected: "A draft has `known_keys` and `strict_keys`, which prevent that" (docs/masking.md), and an added column's
          "values are masked" (docs/database.md). `scan --values` finds nothing.
Actual:   The follower, the change log and the next generation have the keys. No decision mentions them.
Cause:    `draft_column` (crates/audit/src/suggest/tables.rs) gives `known_keys` only to a table in which it has seen
          JSON, and a draft has no `[table."*"]` section. Any other table has the lenient rule of S1 and SECRET-2.
Control:  The table already has another JSON column when the policy is drafted.

It needs psycopg2.
"""

import json
import sys

from cluster import IS_CONTROL
from database_cluster import DatabaseCase, DatabaseCluster
from drafted_policy import start_with_draft
from stored_values import list_stored_values

PERSONAL_KEYS = ["shoemaker", "heather_fletcher", "jasmineWeaver", "zookeeper1987", "560034"]

case = DatabaseCase(
    policy="",
    schema=f"""
    CREATE TABLE posts (id serial PRIMARY KEY, details text {", options jsonb" * IS_CONTROL});
    INSERT INTO posts (id) SELECT generate_series(1, 20);
    """,
)


def check_keys(cluster: DatabaseCluster) -> tuple[bool, str]:
    start_with_draft(cluster, "--database")
    document = json.dumps(dict.fromkeys(PERSONAL_KEYS, "like"))
    if "--table" in sys.argv:
        cluster.execute_in_production("CREATE TABLE polls (id serial PRIMARY KEY, votes jsonb)")
        cluster.execute_in_production("INSERT INTO polls (votes) VALUES (%s)", [document])
    elif "--text" in sys.argv:
        cluster.execute_in_production("UPDATE posts SET details = %s WHERE id = 1", [document])
    else:
        cluster.execute_in_production("ALTER TABLE posts ADD reactions jsonb")
        cluster.execute_in_production("UPDATE posts SET reactions = %s WHERE id = 1", [document])
    cluster.run_command("snapshot", "create")
    stored_values = list_stored_values(cluster, PERSONAL_KEYS)
    return not stored_values, f"expected: no stored key; actual: {stored_values}"


case.run_test(check_keys, starts_shadow=False)
