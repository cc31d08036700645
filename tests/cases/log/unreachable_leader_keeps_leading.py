"""LOGBUG-20: a leader that nobody can connect to keeps the leadership, and goes on closing
timestamps.

Trigger: a one-way partition. For about 55 s, no node or command can connect to log-1, but its
own connections to its peers work, as after a wrong firewall rule on its port. The other two
replicas are healthy.
Expected: another replica takes over, or at least the outage makes no capture late.
Actual: the shard is down for the whole time, and all 900 captures of the first 45 s are dropped
as `late`.
Cause: heartbeats travel on the leader's outbound connections
(crates/replication/src/peer.rs:58), so no follower campaigns, and `place_leader` hands over
only for a full disk or a preferred leader (supervisor.rs:105-112). Ticks still commit, so the
outage counts as available time (crates/log/src/state/closing.rs:30-34).

--control blocks both directions.
"""

import subprocess
import time

from log_cluster import IS_CONTROL, run_test, wait_until

REQUEST_COUNT = 900
# The packet filter tells the sockets of log-1 by this group, so the script needs root.
LEADER_GROUP_ID = 1001


def check_failover(cluster):
    cluster.start_all()
    cluster.stop_node("log-1")
    cluster.start_node("log-1", group=LEADER_GROUP_ID)
    wait_until(
        lambda: "log-1  leader" in cluster.run_command("shard", "list").stdout, "log-1 to lead"
    )
    time.sleep(2)
    rules = "tcp dport 7401 drop; " + (f"meta skgid {LEADER_GROUP_ID} drop; " if IS_CONTROL else "")
    subprocess.run(
        [
            "nft",
            f"table inet partition {{ chain output {{ type filter hook output priority 0; {rules}}}; }}",
        ],
        check=True,
    )
    cluster.send_requests("request", REQUEST_COUNT, rate=20)
    ledger_status = cluster.run_command("ledger").returncode
    subprocess.run(["nft", "flush ruleset"], check=True)
    wait_until(
        lambda: (cluster.get_totals() or {}).get("copied") == REQUEST_COUNT, "the agent's report"
    )
    totals = cluster.wait_for_settlement()
    return totals["saved"] == REQUEST_COUNT, (
        f"expected {REQUEST_COUNT} saved; actual {totals}, and `ledger` exit status {ledger_status} during the partition"
    )


run_test(check_failover, shard_count=1)
