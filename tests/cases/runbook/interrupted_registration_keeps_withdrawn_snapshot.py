"""OPERATOR-7: the snapshot of a withdrawn policy stays if its node is killed between its upload and its registration.

Trigger:  The operator applies a policy that wrongly keeps `customers.name`. The controller is paused during that
          cut, and the node is killed once the log has the snapshot. It starts again after the correct policy is applied.
Expected: Neither the node nor the log has a file with the name.
Actual:   The snapshot stays until the preceding generation has expired.
Cause:    It looked like a generation that restored controllers have lost.

It needs psycopg2.
"""

import signal
import subprocess
import time

from node_cluster import Case, Cluster, wait_until

PLANTED_NAME = "Wilhelmina Oyelaran"
CORRECT_POLICY = 'table.customers.keep = ["id"]\n'

case = Case(
    schema=f"""
    CREATE TABLE customers (id int PRIMARY KEY, name text);
    INSERT INTO customers VALUES (1, '{PLANTED_NAME}');
    CREATE MATERIALIZED VIEW statistics AS SELECT pg_sleep(3)::text AS total;
    """,
    policy=CORRECT_POLICY,
)


def apply_policy(cluster: Cluster, text: str) -> None:
    (cluster.directory / "policy.toml").write_text(text)
    cluster.run_command("apply")


def list_leaking_files(cluster: Cluster) -> list[str]:
    command = ["grep", "-rlFa", "--devices=skip", PLANTED_NAME, "data"]
    return subprocess.run(
        command, cwd=cluster.directory, capture_output=True, text=True
    ).stdout.split()


def list_logged_snapshots(cluster: Cluster) -> set[str]:
    blocks = (cluster.directory / "data/log/log-1/files").glob("*.snapshot/0.*")
    return {block.parent.name for block in blocks}


def check_deletion(cluster: Cluster) -> tuple[object, object]:
    first_snapshots = list_logged_snapshots(cluster)
    apply_policy(cluster, 'table.customers.keep = ["id", "name"]\n')
    changes_directory = cluster.directory / "data/snapshots/changes"
    wait_until(lambda: len(list(changes_directory.iterdir())) == 2, "the second segment")
    controller = cluster.nodes["controller", "controller-1"]
    controller.send_signal(signal.SIGSTOP)
    wait_until(lambda: "waiting to register" in cluster.read_node_output("snapshot"), "the upload")
    [name] = list_logged_snapshots(cluster) - first_snapshots
    cluster.stop_node("snapshot")
    controller.send_signal(signal.SIGCONT)
    apply_policy(cluster, CORRECT_POLICY)
    cluster.start_node("snapshot")
    wait_until(lambda: len(cluster.list_generations()) == 2, "the last generation", 90, 0.5)
    deadline = time.monotonic() + 10
    while name in list_logged_snapshots(cluster) and time.monotonic() < deadline:
        time.sleep(0.5)
    has_copy = name in list_logged_snapshots(cluster)
    has_first = first_snapshots < list_logged_snapshots(cluster)
    return ([], False, True), (list_leaking_files(cluster), has_copy, has_first)


case.run_test(check_deletion)
