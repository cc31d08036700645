"""L2: a worker cannot get a lost generation from a worker that holds it.

Trigger:  the snapshot node loses its disk. One worker has fetched the generation, and the other,
          which has not, gets the replay of the saved captures.
Expected: every request matches.
Actual:   every request is dropped as `overlay_lost`.
Cause:    only the snapshot node serves snapshots (crates/database/src/store/transfer.rs).
Control:  the snapshot node keeps its disk.
"""

import json
import shutil
import signal

from node_cluster import IS_CONTROL_RUN, Case, wait_until

REQUEST_COUNT = 3
case = Case(
    schema="CREATE TABLE dishes (id int PRIMARY KEY)",
    policy='[inbound."GET /dishes"]',
    snapshot_method="copy",
    has_remote_workers=True,
)


@case.add_route("GET /dishes")
def list_dishes(request):
    return {}


def test_case(cluster):
    cluster.start_run()
    for _ in range(REQUEST_COUNT):
        cluster.send_request("list", "GET", "/dishes")
    cluster.finish_run()
    cluster.stop_node("snapshot")
    if not IS_CONTROL_RUN:
        shutil.rmtree(cluster.directory / "data/snapshots")
    cluster.start_node("snapshot")
    # The first worker's copy stays on its disk, and it stays in the configuration.
    cluster.stop_node("worker", "worker-1", signal.SIGTERM)
    with (cluster.directory / "shadowtee.toml").open("a") as file:
        file.write("worker.worker-2 = {}\n")
    cluster.start_node("worker", "worker-2")
    wait_until(lambda: "worker-2" in cluster.call_command("status").stdout, "the second worker")
    cluster.start_run("--range-of", "1", "--wait")
    run = json.loads(cluster.run_command("ledger", "--json"))["runs"]["2"]
    return "dropped {}", f"dropped {run['dropped']}"


case.run_test(test_case)
