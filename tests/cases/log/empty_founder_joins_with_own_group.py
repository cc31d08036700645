"""REVIEW-23: a voter that has formed a group of its own is accepted by the leader.

Trigger: a log grows from log-1 to three nodes. log-1's disk is replaced, and it starts with the
file that it has always had, which lists only log-1.
Expected: "A node holds the data of another cluster: it is not added and does not rejoin", and
saved captures survive the loss of one disk.
Actual: log-1 forms a new group, the leader takes that group's entries of term 1 for its own, and
log-1 becomes `ready` and the leader. `capture export` then has no capture, and exits with 0.
Cause: the identity is compared only in `change_members`, and by a starting node that consults
peers (crates/replication/src/identity.rs). `handle_append` (service.rs) does not compare it.

--control starts log-1 with the file that lists all three.
"""

import shutil
import signal
import time

from log_cluster import IS_CONTROL, HarnessError, get_port, poll_until, run_test, wait_until

REQUEST_COUNT = 200


def check_captures(cluster):
    shutil.copy(cluster.directory / "shadowtee.toml", cluster.directory / "original.toml")
    cluster.start_all()
    cluster.send_requests("one", REQUEST_COUNT, rate=100)
    cluster.wait_for_settlement()
    for name in ("log-2", "log-3"):
        cluster.settings[f"log.{name}.address"] = f'"127.0.0.1:{get_port(name)}"'
    cluster.write_configuration()
    for name in ("log-2", "log-3"):
        cluster.start_node(name)
    wait_until(lambda: cluster.run_command("shard", "rebalance").returncode == 0, "the rebalance")
    for name in ("controller-1", "agent-1"):
        cluster.stop_node(name)
        cluster.start_node(name)
    time.sleep(3)
    _, expected_ids = cluster.export_request_ids()
    if len(expected_ids) != REQUEST_COUNT:
        raise HarnessError(f"only {len(expected_ids)} captures are saved")

    cluster.stop_node("log-1")
    shutil.rmtree(cluster.get_node_directory("log-1"))
    # The pause lets log-1 elect itself before the first append arrives.
    time.sleep(2)
    for name in ("log-2", "log-3"):
        cluster.processes[name].send_signal(signal.SIGSTOP)
    cluster.start_node("log-1", "--config", "shadowtee.toml" if IS_CONTROL else "original.toml")
    time.sleep(3)
    for name in ("log-2", "log-3"):
        cluster.processes[name].send_signal(signal.SIGCONT)
    time.sleep(15)
    ready_status = cluster.run_command("ready", "log", "--name", "log-1").returncode
    poll_until(cluster.get_ledger, 20)
    listing = cluster.run_command("shard", "list")
    print(listing.stdout, listing.stderr)
    result, actual_ids = cluster.export_request_ids(timeout_seconds=20)
    return set(actual_ids) == set(expected_ids), (
        f"expected {REQUEST_COUNT} captures; actual {len(actual_ids)}, export exit status "
        f"{result.returncode}, `ready` exit status {ready_status}, ledger {cluster.get_totals()}"
    )


run_test(check_captures, log_count=1, shard_count=1)
