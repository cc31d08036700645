"""OPERATOR-7: the change log of a withdrawn policy stays if the snapshot node restarts during its cut.

Trigger:  The operator applies a policy that wrongly keeps `customers.name`. The node is killed before that
          generation is registered, and starts again after the correct policy is applied.
Expected: "A new key or policy deletes ... the change log of a policy that has no generation yet"
          (docs/durable-state.md). Neither the node nor the log has that segment.
Actual:   It stays until the preceding generation has expired.
Cause:    The scheduler knew the start of an unregistered cut only in memory.
Control:  The node keeps running.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until

PLANTED_NAME = "Wilhelmina Oyelaran"
CORRECT_POLICY = 'table.customers.keep = ["id"]\n'

case = Case(
    schema="""
    CREATE TABLE customers (id int PRIMARY KEY, name text);
    CREATE MATERIALIZED VIEW statistics AS SELECT pg_sleep(6)::text AS total;
    """,
    policy=CORRECT_POLICY,
)


def list_leaking_segments(cluster: Cluster) -> list[str]:
    paths = (cluster.directory / "data/snapshots/changes").iterdir()
    return [path.name for path in paths if PLANTED_NAME.encode() in path.read_bytes()]


def apply_policy(cluster: Cluster, text: str) -> None:
    (cluster.directory / "policy.toml").write_text(text)
    cluster.run_command("apply")


def check_deletion(cluster: Cluster) -> tuple[object, object]:
    changes_directory = cluster.directory / "data/snapshots/changes"
    apply_policy(cluster, 'table.customers.keep = ["id", "name"]\n')
    wait_until(lambda: len(list(changes_directory.iterdir())) == 2, "the second segment")
    cluster.execute_sql(f"INSERT INTO customers VALUES (1, '{PLANTED_NAME}')")
    [name] = wait_until(lambda: list_leaking_segments(cluster), "PLANTED_NAME in the segment")
    log_directory = cluster.directory / f"data/log/log-1/files/{name}.changes"

    def list_blocks() -> list[str]:
        return [path.name for path in log_directory.glob("0.*")]

    wait_until(list_blocks, "the segment in the log")
    if not IS_CONTROL_RUN:
        cluster.stop_node("snapshot")
    apply_policy(cluster, CORRECT_POLICY)
    if not IS_CONTROL_RUN:
        cluster.start_node("snapshot")
    wait_until(lambda: len(cluster.list_generations()) == 2, "the last generation", 60, 0.5)
    deadline = time.monotonic() + 10
    while list_blocks() and time.monotonic() < deadline:
        time.sleep(0.5)
    return ([], []), (list_leaking_segments(cluster), list_blocks())


case.run_test(check_deletion)
