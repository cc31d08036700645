"""LOGBUG-9: a tee's requests are counted twice, the second time as `gateway_lost`, and `ledger`
exits with 0.

Trigger: 1,000 requests are saved. The host is shut down in the documented order (gateway, then
agent) while it cannot reach the leader of one shard. It starts again after the ledger has
retired that tee: 1 h, or `retention_age` if shorter.
Expected: copied = saved = 1,000, and no drop.
Actual: copied = 2,000, saved = 1,000, gateway_lost = 1,000. The error is every request of that
tee's lifetime.
Cause: a final report on one shard makes the producer `Finished` (crates/log/src/ledger.rs:254),
so it is retired and every shard forgets it (state/mod.rs:114). The agent keeps the counter file
until all shards have the report (crates/agent/src/agent.rs:356). The next agent reports that
file, and `apply_exit` creates the producer again with nothing saved
(crates/log/src/state/exit.rs:26). Only the latest retirement step is filtered out
(ledger.rs:218).

--control leaves the partition out.
"""

import json
import subprocess
import time

from log_cluster import IS_CONTROL, run_test, wait_until

REQUEST_COUNT = 1000
# The packet filter tells the agent's sockets by this group, so the script needs root.
AGENT_GROUP_ID = 3000


def list_tee_names(cluster):
    return [producer["tee_name"] for producer in cluster.get_ledger()["producers"].values()]


def check_ledger(cluster):
    cluster.start_all()
    cluster.stop_node("agent-1")
    cluster.start_node("agent-1", group=AGENT_GROUP_ID)
    cluster.send_requests("saved", REQUEST_COUNT)
    print("before:", cluster.wait_for_settlement())
    replicas = json.loads(cluster.run_command("shard", "list", "--json").stdout)["replicas"]
    wait_until(lambda: replicas["log-2"][1]["leadership"]["is_leader"], "log-2 to lead shard 1", 1)
    if not IS_CONTROL:
        rule = f"table inet partition {{ chain output {{ type filter hook output priority 0; meta skgid {AGENT_GROUP_ID} tcp dport 7402 drop; }}; }}"
        subprocess.run(["nft", rule], check=True)
    cluster.stop_node("gateway-1")
    time.sleep(1)
    cluster.stop_node("agent-1")
    subprocess.run(["nft", "flush ruleset"], check=True)
    wait_until(lambda: "gateway-1" not in list_tee_names(cluster), "the retirement of gateway-1")
    cluster.stop_node("gateway-2")
    wait_until(lambda: not list_tee_names(cluster), "the retirement of gateway-2")
    cluster.start_node("agent-1")
    time.sleep(5)
    totals, exit_status = cluster.get_totals(), cluster.get_ledger()["exit_status"]
    expected = {"copied": REQUEST_COUNT, "saved": REQUEST_COUNT, "dropped": {}, "in_flight": 0}
    return (
        totals == expected,
        f"expected {expected}; actual {totals}, `ledger` exit status {exit_status}",
    )


run_test(check_ledger, host_count=2, settings={"storage.retention_age": '"10s"'})
