"""ONBOARD-11: a new table with a check on a label ends the change log, and no later generation can be cut.

Trigger:  A migration in production adds `jobs (status text CHECK (status IN ('new', 'done')))`, which is what
          Laravel's and Knex's `enum` create, and a row is inserted. The service does not use that table. With
          `--column`, it adds such a column with a default to an existing table.
Expected: The follower adds "a table" or "a column", and its log continues (docs/database.md, "Changes of the
          schema"). `snapshot create` succeeds.
Actual:   The log ends, and each load and copy fails after reading production. `status` reports it. A live run has
          no states for the rest of its life, since the needed change of the policy requires `run stop`.
Cause:    The policy cannot have a rule for the new column, so its token violates the check. Unlike those over cleared
          booleans, the follower enforces it (crates/snapshot/src/follower/stream/migrate.rs, `format_script`).
Control:  The column has no check.

It needs psycopg2.
"""

import sys
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster

COLUMN = "status text NOT NULL DEFAULT 'new'" + (
    "" if IS_CONTROL_RUN else " CHECK (status IN ('new', 'done'))"
)

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY);
    INSERT INTO accounts SELECT generate_series(7000, 7099);
    """,
    policy="""table.accounts.keep = ["id"]""",
)


def check_change_log(cluster: Cluster) -> tuple[object, object]:
    if "--column" in sys.argv:
        cluster.execute_sql(f"ALTER TABLE accounts ADD {COLUMN}")
    else:
        cluster.execute_sql(f"CREATE TABLE jobs (id serial PRIMARY KEY, {COLUMN})")
        cluster.execute_sql("INSERT INTO jobs DEFAULT VALUES")
    time.sleep(3)
    result = cluster.call_command("snapshot", "create")
    print(result.stderr)
    has_diverged = "has diverged" in cluster.read_node_output("snapshot")
    return {"has_diverged": False, "create_status": 0}, {
        "has_diverged": has_diverged,
        "create_status": result.returncode,
    }


case.run_test(check_change_log)
