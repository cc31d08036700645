"""LOGBUG-6: 15 s of network delay during two leader changes drop every capture for many
minutes.

Trigger: the links to the log nodes have a delay of 150 ms each way while the leader of shard 0
and then its successor are restarted with SIGTERM, as in a rolling restart (about 15 s). The
delay then ends. DELAY_SECONDS=0.07 shows it too.
Expected: once the round trip is short again, captures are saved. docs/log.md gives three causes
of `clock_unsynced`, and none of them applies any more.
Actual: every capture of every agent is dropped as `clock_unsynced`, for 10 s for each
millisecond by which the error exceeds `max_clock_error`. Restarting the log nodes and the agent
does not end it.
Cause: a new reference stores its own measured error as `Handover::max_step`, without a limit
(crates/log/src/clock/mod.rs:104). Every agent adds it to its bound (mod.rs:266), where it
decays at only 0.1 ms per second (mod.rs:59), and drops what is above `max_clock_error`
(crates/agent/src/encoder.rs:82). The error is as large as the delay, because the first handover
has discarded the narrow interval (mod.rs:193).

--control has the same delay and the same restarts, one after the other.
"""

import json
import os
import time

from link_proxy import LinkProxy
from log_cluster import IS_CONTROL, print_progress, run_test, wait_until

DELAY_SECONDS = float(os.environ.get("DELAY_SECONDS", 0.15))
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", 60))


def find_leader(cluster):
    replicas = json.loads(cluster.run_command("shard", "list", "--json").stdout or "{}").get(
        "replicas", {}
    )
    return next(
        (name for name, groups in replicas.items() if groups[0]["leadership"]["is_leader"]), None
    )


def restart_leaders(cluster):
    """Restart the leader of shard 0, and then its successor."""
    for _ in range(2):
        name = find_leader(cluster) or "log-1"
        cluster.stop_node(name)
        cluster.start_node(name)
        time.sleep(3)
        wait_until(lambda: find_leader(cluster), "a leader of shard 0")
        time.sleep(2)


def count_saved(cluster, label):
    """Send 100 requests, and return how many of them are saved."""
    saved_count = cluster.wait_for_settlement()["saved"]
    cluster.send_requests(label, 100)
    totals = cluster.wait_for_settlement()
    print_progress(label, totals)
    return totals["saved"] - saved_count


def check_capturing(cluster):
    proxy = LinkProxy(cluster)
    cluster.start_all()
    count_saved(cluster, "before")
    start_time, proxy.delay_seconds = time.monotonic(), DELAY_SECONDS
    time.sleep(10) if IS_CONTROL else restart_leaders(cluster)
    proxy.delay_seconds = 0
    print_progress(f"the delay ended after {time.monotonic() - start_time:.0f} s")
    if IS_CONTROL:
        time.sleep(2)
        restart_leaders(cluster)
    deadline = time.monotonic() + OBSERVATION_SECONDS
    while time.monotonic() < deadline:
        time.sleep(10)
        if (saved_count := count_saved(cluster, "after")) == 100:
            break
    else:
        for name in [*cluster.log_names, "agent-1"]:
            cluster.stop_node(name)
            cluster.start_node(name)
            time.sleep(3)
        print_progress(
            "saved after restarting every log node and the agent:",
            count_saved(cluster, "restarted"),
        )
    return saved_count == 100, (
        f"expected 100 of 100 captures saved within {OBSERVATION_SECONDS} s after the delay ended; "
        f"actual {saved_count}, drops {cluster.get_totals()['dropped']}"
    )


run_test(check_capturing)
