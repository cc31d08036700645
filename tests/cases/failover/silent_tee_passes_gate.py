"""REVIEW-2: the gate ignores a host whose agent died before the run started, or whose gateway
has a successor.

Trigger: the agent of one of two hosts is killed under traffic, 4 s before `run start`. During
the run, that host serves 400 requests, and the other one 200. The agent is still down at the
report.
With --successor, the agent is killed during the run, so the gate fails at first. The host is
then replaced by one with the same names and an empty disk.
Expected: `report --check` exits with 1, since a third of the requests were compared.
Actual: copied = 200, no drop, no `unreported_estimate`, and the gate passes.
Cause: `is_incomplete_in` (crates/log/src/ledger.rs) ends a silent producer's range at
`last_seen + UNSENT_DURATION`, and `sum_producer` sets `request_rate` to 0 once it has a
successor, also for the time before `replaced_at`.

--control kills the agent after `run start`, and starts no successor.
"""

import json
import shutil
import signal
import sys

from log_cluster import IS_CONTROL, run_test

HAS_SUCCESSOR = "--successor" in sys.argv and not IS_CONTROL
IS_KILLED_DURING_RUN = IS_CONTROL or HAS_SUCCESSOR


def get_gate(cluster):
    ledger = json.loads(cluster.run_command("report", "--json").stdout)["ledger"]
    return cluster.run_command("report", "--check").returncode, ledger


def check_gate(cluster):
    cluster.start_all()
    if IS_KILLED_DURING_RUN:
        cluster.run_command("run", "start", must_succeed=True)
    cluster.send_requests("before", 60, rate=20, host_number=2)
    cluster.stop_node("agent-2", signal.SIGKILL)
    if not IS_KILLED_DURING_RUN:
        cluster.send_requests("between", 80, rate=20, host_number=2)
        cluster.run_command("run", "start", must_succeed=True)
    cluster.send_requests("saved", 100)
    cluster.send_requests("unreported", 400, rate=20, host_number=2)
    cluster.send_requests("saved", 100)
    cluster.run_command("run", "stop", "--wait", must_succeed=True)
    if HAS_SUCCESSOR:
        print("before the successor:", *get_gate(cluster))
        cluster.stop_node("gateway-2", signal.SIGKILL)
        shutil.rmtree(cluster.get_node_directory("agent-2"))
        cluster.start_node("agent-2")
        cluster.start_node("gateway-2")
        cluster.wait_for_tees(3)
    gate_status, ledger = get_gate(cluster)
    return (
        gate_status == 1,
        f"expected gate exit status 1; actual {gate_status}, with the ledger {ledger}",
    )


run_test(check_gate, has_worker=True, host_count=2, shard_count=1, log_count=1)
