"""OPERATOR-5: a snapshot node on a new host reuses a generation's ID after a restore of the controller.

Trigger:  The controller is backed up, generation 2 is cut, and the controller is restored. A node with an
          empty disk then takes over and cuts a generation.
Expected: That generation has another ID, since workers know a generation by its ID alone.
Actual:   It gets the ID 2.
Cause:    Only the files of the host that had cut a generation had its ID.
Control:  The controller restarts without the restore.

It needs psycopg2.
"""

import shutil
import signal

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY);", policy='table.orders.keep = ["id"]\n'
)


def copy_stopped_controller(cluster: Cluster, source: str, destination: str) -> None:
    cluster.stop_node("controller", "controller-1", signal.SIGTERM)
    shutil.rmtree(cluster.directory / destination, ignore_errors=True)
    shutil.copytree(cluster.directory / source, cluster.directory / destination)
    cluster.start_node("controller", "controller-1")


def check_generation_id(cluster: Cluster) -> tuple[object, object]:
    copy_stopped_controller(cluster, "data/controller", "backup")
    cluster.run_command("snapshot", "create")
    lost_timestamp = cluster.list_generations()[-1]["timestamp"]
    cluster.stop_node("snapshot")
    shutil.rmtree(cluster.directory / "data/snapshots")
    copy_stopped_controller(cluster, "backup", "unused" if IS_CONTROL_RUN else "data/controller")
    cluster.start_node("snapshot")
    wait_until(lambda: "is active" in cluster.read_node_output("snapshot"), "the takeover")
    cluster.run_command("snapshot", "create")
    generations = cluster.list_generations()
    print(generations)
    return 3, min(it["id"] for it in generations if it["timestamp"] > lost_timestamp)


case.run_test(check_generation_id)
