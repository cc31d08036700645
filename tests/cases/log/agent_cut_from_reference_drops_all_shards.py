"""LOGBUG-21: an agent that cannot reach one log node, the leader of shard 0, drops the captures
of every shard.

Trigger: one link is cut, from the agent to log-1. It reaches the other two nodes, which have
cluster time, and the leader of shard 1. The default `max_clock_error` takes 4.3 minutes to show
it; the script sets 5 ms, which takes under 30 s.
Expected: shard 1 keeps saving. docs/log.md gives `clock_unsynced` for "No shard was reachable
for about 4 minutes".
Actual: every capture is dropped as `clock_unsynced`.
Cause: an agent measures only against the leader of shard 0 or a fallback reference
(crates/agent/src/clock.rs:68-80), and there is no fallback while the log nodes reach that
leader.

--control cuts the link to log-2, the leader of shard 1, instead.
"""

import subprocess
import time

from log_cluster import IS_CONTROL, run_test, wait_until

REQUEST_COUNT = 200
# The packet filter tells the agent's sockets by this group, so the script needs root.
AGENT_GROUP_ID = 3000


def check_other_shard(cluster):
    cluster.start_all()
    cluster.stop_node("agent-1")
    cluster.start_node("agent-1", group=AGENT_GROUP_ID)
    wait_until(
        lambda: "shard-0  log-1  leader" in cluster.run_command("shard", "list").stdout,
        "log-1 to lead shard 0",
    )
    time.sleep(3)
    rule = f"meta skgid {AGENT_GROUP_ID} tcp dport {7402 if IS_CONTROL else 7401} drop"
    subprocess.run(
        [
            "nft",
            f"table inet partition {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}",
        ],
        check=True,
    )
    time.sleep(35)
    cluster.send_requests("request", REQUEST_COUNT)
    time.sleep(4)
    totals = cluster.get_totals()
    return totals["saved"] > 0, f"expected about half of {REQUEST_COUNT} saved; actual {totals}"


run_test(check_other_shard, settings={"storage.max_clock_error": '"5ms"'})
