"""OPERATOR-1: after a restore of the controller, the snapshot node copies production under a withdrawn policy.

Trigger:  The policy wrongly keeps `customers.name`. The controller is backed up. The operator corrects the
          policy, runs `apply` and removes the first generation. The controller is then restored.
Expected: Only an `apply` replaces the log's newer fingerprint, as for captures. No file has the name of a
          customer who registers after the correction, and the change log continues.
Actual:   The snapshot node deletes its follower and drops the slot, which ends the change log. It reads all
          of production with the backup's policy, and stores the names in clear, also on the log nodes.
Cause:    `Scheduler::run_step`, `create_builder` and `read_active_fingerprint`
          (crates/shadowtee/src/commands/snapshot) trust the controller's fingerprint, and
          `State::add_generation` accepts it, although `has_lost_fingerprint` holds.
Control:  The controller restarts without the restore.

It needs psycopg2.
"""

import shutil
import signal
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until

PLANTED_NAME = "Wilhelmina Oyelaran"
OBSERVATION_SECONDS = 25

case = Case(
    schema="CREATE TABLE customers (id int PRIMARY KEY, name text)",
    policy='table.customers.keep = ["id", "name"]\n',
)


def copy_stopped_controller(cluster: Cluster, source: str, destination: str) -> None:
    cluster.stop_node("controller", "controller-1", signal.SIGTERM)
    shutil.rmtree(cluster.directory / destination, ignore_errors=True)
    shutil.copytree(cluster.directory / source, cluster.directory / destination)
    cluster.start_node("controller", "controller-1")
    wait_until(lambda: cluster.call_command("run", "list").returncode == 0, "the controller")


def list_leaking_directories(cluster: Cluster) -> list[str]:
    directories = set()
    for path in cluster.directory.glob("data/snapshots/**/*"):
        try:
            if path.is_file() and PLANTED_NAME.encode() in path.read_bytes():
                directories.add("/".join(path.relative_to(cluster.directory).parts[:3]))
        except FileNotFoundError:
            pass
    return sorted(directories)


def check_restore(cluster: Cluster) -> tuple[object, object]:
    copy_stopped_controller(cluster, "data/controller", "backup")
    (cluster.directory / "policy.toml").write_text('table.customers.keep = ["id"]\n')
    cluster.run_command("apply")
    wait_until(lambda: len(cluster.list_generations()) == 2, "the second generation", 60, 0.5)
    cluster.run_command("snapshot", "remove", "1")
    cluster.execute_sql(f"INSERT INTO customers VALUES (1, '{PLANTED_NAME}')")
    time.sleep(2)
    assert not list_leaking_directories(cluster), "the corrected policy has stored PLANTED_NAME"
    copy_stopped_controller(cluster, "backup", "unused" if IS_CONTROL_RUN else "data/controller")
    time.sleep(OBSERVATION_SECONDS)
    print(cluster.read_node_output("snapshot"), cluster.run_command("status"))
    print(cluster.run_command("snapshot", "list"))
    return [], list_leaking_directories(cluster)


case.run_test(check_restore)
