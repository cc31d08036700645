"""STANDBY-1: a snapshot node with an old key stays active, although its standby has the new one.

Trigger:  The operator applies a new key, which the active snapshot node's host lacks. Later the
          operator replays the range of a run of the old key.
Expected: The standby takes over and cuts a generation. `run start` refuses the old range.
Actual:   No generation is cut until the node is stopped. The run starts, and fails on every worker.
Cause:    Only silence or a resignation vacates the epoch (crates/controller/src/snapshot_election.rs).
Control:  Both hosts have the new key.

It needs psycopg2.
"""

import shutil
import signal
import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, wait_until

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1);",
    policy='table.orders.keep = ["id"]\n',
)


def start_host(cluster: Cluster, name: str, key_file: str) -> None:
    text = (cluster.directory / "shadowtee.toml").read_text().replace('= "data"', f'= "{name}"')
    (cluster.directory / f"{name}.toml").write_text(f"masking.key_file = {key_file!r}\n{text}")
    with (cluster.directory / f"snapshot-{name}.log").open("wb") as log_file:
        command = [cluster.binary, "snapshot", "serve", "--config", f"{name}.toml"]
        cluster.start_process(command, stdout=log_file, stderr=log_file)


def wait_for_output(cluster: Cluster, name: str, text: str) -> None:
    wait_until(lambda: text in cluster.read_node_output("snapshot", name), f"{text!r} from {name}")


def check_rotation(cluster: Cluster) -> tuple[object, object]:
    cluster.start_run()
    cluster.run_command("run", "stop", "--wait")
    shutil.copy2(cluster.directory / "masking.key", cluster.directory / "old.key")
    start_host(cluster, "first", "masking.key" if IS_CONTROL_RUN else "old.key")
    cluster.stop_node("snapshot", number=signal.SIGTERM)
    wait_for_output(cluster, "first", "continuing the change log")
    start_host(cluster, "second", "masking.key")
    wait_for_output(cluster, "second", "standing by")
    (cluster.directory / "masking.key").unlink()
    cluster.run_command("key", "generate", "masking.key")
    cluster.run_command("apply")
    deadline = time.monotonic() + 90
    while len(cluster.list_generations()) < 2 and time.monotonic() < deadline:
        time.sleep(1)
    print(*(cluster.read_node_output("snapshot", name) for name in ("first", "second")))
    result = cluster.call_command("run", "start", "--range-of", "1")
    return (
        {"generation_count": 2, "is_refused": True},
        {
            "generation_count": len(cluster.list_generations()),
            "is_refused": "is not the key of run 1" in result.stderr,
        },
    )


case.run_test(check_rotation)
