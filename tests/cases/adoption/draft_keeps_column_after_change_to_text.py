"""ONBOARD-10: under an unedited draft, a kept numeric column stores names once a migration has made it text.

Trigger:  The draft keeps `tickets.assignee_id integer` outside its decisions. A migration in production changes the
          column to `text`, and the service then writes user names to it.
Expected: "Outside the decisions, a draft keeps generated keys, and amounts, times and booleans with known names,
          each under a type that admits no name or address" (docs/masking.md). `scan --values` finds nothing.
Actual:   The reloaded follower and each later generation have the names.
Cause:    `declare_types` (crates/audit/src/suggest/value_types.rs) gives a type only to the columns that are text in the sample.
Control:  The column is text, with the same numbers, when the policy is drafted.

It needs psycopg2.
"""

from cluster import IS_CONTROL
from database_cluster import DatabaseCase, DatabaseCluster
from drafted_policy import start_with_draft
from stored_values import list_stored_values

NAMES = ["Zebediah Quillfeather", "jkowalski"]

case = DatabaseCase(
    policy="",
    schema=f"""
    CREATE TABLE tickets (id serial PRIMARY KEY, assignee_id {"text" if IS_CONTROL else "integer"});
    INSERT INTO tickets (assignee_id) SELECT generate_series(101, 140);
    """,
)


def check_column(cluster: DatabaseCluster) -> tuple[bool, str]:
    start_with_draft(cluster, "--database")
    cluster.execute_in_production("ALTER TABLE tickets ALTER assignee_id TYPE text")
    cluster.execute_in_production("INSERT INTO tickets (assignee_id) SELECT unnest(%s)", [NAMES])
    cluster.run_command("snapshot", "create")
    stored_values = list_stored_values(cluster, NAMES)
    return not stored_values, f"expected: no stored name; actual: {stored_values}"


case.run_test(check_column, starts_shadow=False)
