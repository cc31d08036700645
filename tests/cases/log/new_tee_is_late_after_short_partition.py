"""LOGBUG-14: a tee that starts while its agent is cut off from one shard loses captures as
`late`, well within `max_closing_delay`.

Trigger: the agent cannot reach the leader of shard 1 for 20 s (default `closing_lag` 10 s,
`max_closing_delay` 30 s), and its gateway is restarted at the start of that time. The other
shard grants the new tee a lease.
Expected: "Nor does an agent that is paused, cut off or behind" make a capture late: all 500
captures are saved.
Actual: those of shard 1 are dropped as `late`, about half of them.
Cause: a shard waits only for the producers that it knows
(crates/log/src/state/closing.rs:62-66), and any one shard's reply grants the lease
(crates/agent/src/report.rs:106). It needs the old tee to have ended before the partition.

--control restarts the gateway before the partition.
"""

import subprocess
import time

from log_cluster import IS_CONTROL, run_test

REQUEST_COUNT = 500
# The packet filter tells the agent's sockets by this group, so the script needs root.
AGENT_GROUP_ID = 3000


def check_drops(cluster):
    cluster.start_all()
    cluster.stop_node("gateway-1")
    time.sleep(1)
    cluster.stop_node("agent-1")
    cluster.start_node("agent-1", group=AGENT_GROUP_ID)
    if IS_CONTROL:
        cluster.start_node("gateway-1")
    time.sleep(3)
    rule = f"table inet partition {{ chain output {{ type filter hook output priority 0; meta skgid {AGENT_GROUP_ID} tcp dport 7402 drop; }}; }}"
    subprocess.run(["nft", rule], check=True)
    if not IS_CONTROL:
        cluster.start_node("gateway-1")
    time.sleep(3)
    cluster.send_requests("request", REQUEST_COUNT)
    time.sleep(17)
    subprocess.run(["nft", "flush ruleset"], check=True)
    totals = cluster.wait_for_settlement()
    return totals["saved"] == REQUEST_COUNT, f"expected {REQUEST_COUNT} saved; actual {totals}"


run_test(check_drops, settings={"storage.closing_lag": None})
