"""OPERATOR-7: a cut that a corrected policy has cancelled leaves its change log, with the values in clear.

Trigger:  The operator applies a policy that wrongly keeps `customers.name`, and applies the correct one
          again before that generation is registered. A slow materialized view stands for a large database.
          A customer registers meanwhile.
Expected: "A new key or policy deletes a snapshot that is being uploaded, and the followers"
          (docs/durable-state.md). No generation has the wrong policy, so no file has the name.
Actual:   A segment in `snapshots/changes` keeps the name, and the log nodes have it too. `snapshot list`
          shows nothing to remove. It stays until the preceding generation has expired.
Cause:    `copy_clusters` (crates/snapshot/src/follower/cut.rs) starts the segment before the generation is
          published. `Scheduler::cut_generation` drops the cut, and `RemovalPlan` knows only registered ones.
Control:  The wrong policy's generation is registered, and the operator removes it.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until

PLANTED_NAME = "Wilhelmina Oyelaran"
CORRECT_POLICY = 'table.customers.keep = ["id"]\n'
DELETION_TIMEOUT_SECONDS = 20

case = Case(
    schema="""
    CREATE TABLE customers (id int PRIMARY KEY, name text);
    CREATE MATERIALIZED VIEW statistics AS SELECT pg_sleep(6)::text AS total;
    """,
    policy=CORRECT_POLICY,
)


def list_leaking_files(cluster: Cluster, pattern: str = "**/*") -> list[str]:
    names = []
    for path in (cluster.directory / "data/snapshots").glob(pattern):
        try:
            if path.is_file() and PLANTED_NAME.encode() in path.read_bytes():
                names.append(str(path.relative_to(cluster.directory)))
        except FileNotFoundError:
            pass
    return names


def apply_policy(cluster: Cluster, text: str) -> None:
    (cluster.directory / "policy.toml").write_text(text)
    cluster.run_command("apply")


def check_deletion(cluster: Cluster) -> tuple[object, object]:
    changes_directory = cluster.directory / "data/snapshots/changes"
    apply_policy(cluster, 'table.customers.keep = ["id", "name"]\n')
    wait_until(lambda: len(list(changes_directory.iterdir())) == 2, "the second segment")
    cluster.execute_sql(f"INSERT INTO customers VALUES (1, '{PLANTED_NAME}')")
    wait_until(lambda: list_leaking_files(cluster, "changes/*"), "PLANTED_NAME in the segment")
    if IS_CONTROL_RUN:
        wait_until(lambda: len(cluster.list_generations()) == 2, "the second generation", 60, 0.5)
    apply_policy(cluster, CORRECT_POLICY)
    if IS_CONTROL_RUN:
        cluster.run_command("snapshot", "remove", "2")
    wait_until(lambda: len(cluster.list_generations()) == 2, "the last generation", 60, 0.5)
    fingerprints = {generation["fingerprint"] for generation in cluster.list_generations()}
    assert len(fingerprints) == 1, "a generation has the wrong policy"
    deadline = time.monotonic() + DELETION_TIMEOUT_SECONDS
    while list_leaking_files(cluster) and time.monotonic() < deadline:
        time.sleep(3)
    print(cluster.read_node_output("snapshot"), cluster.run_command("snapshot", "list"))
    print(sorted(path.name for path in cluster.directory.glob("data/log/log-1/files/*")))
    return [], list_leaking_files(cluster)


case.run_test(check_deletion)
