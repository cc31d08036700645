"""TALLY-6: a new snapshot makes a correct candidate with a periodic job fail the gate.

Trigger:  Both sides insert the same row every 2 s, and the candidate takes 1 s longer to
          start. New generations replace the old ones during a live run. `--control` cuts none.
Expected: The gate passes, as it does without new generations.
Actual:   It fails with `unowned_rows` of one side.
Cause:    `Generations::remove_drained` (crates/replay/src/generations.rs) drops an environment
          between the two sides' runs of the job. Unlike the end of a run (FLUSH-1), it does not
          call `flush_effects`, so `ContendedEffect::drop` reports the first side's row.
"""

import sys
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Request

case = Case(
    schema="CREATE TABLE heartbeats (worker_count int)",
    snapshot_method="copy",
    policy="""
[inbound."GET /ping"]
[table.heartbeats]
keep = ["worker_count"]
""",
    settings={
        "replay.call_window": '"5s"',
        "replay.idle_timeout": '"6s"',
        "database.snapshot.interval": '"1h"' if IS_CONTROL_RUN else '"15s"',
        "database.snapshot.min_interval": '"10s"',
    },
)
case.add_route("GET /ping")(lambda request: {})


def write_heartbeats():
    started_at = time.monotonic()
    while True:
        time.sleep(2 - (time.monotonic() - started_at) % 2)
        Request.execute_sql(None, "INSERT INTO heartbeats VALUES (4)")


def test_case(cluster):
    cluster.start_run()
    for _ in range(80):
        cluster.send_request("correct", "GET", "/ping")
        time.sleep(1)
    cluster.finish_run()
    drained_count = cluster.read_node_output("worker", "worker-1").count("has drained")
    print(f"{drained_count} generations have drained")
    return "gate exit status 0", f"gate exit status {cluster.check_gate()}"


if "--serve" in sys.argv:
    time.sleep(1 if Request.is_regressed else 0)
    threading.Thread(target=write_heartbeats, daemon=True).start()
case.run_test(test_case)
