"""RECORD-19: if retention is shorter than `idle_timeout`, a run that keeps up drops new
sessions as `overlay_lost`.

Trigger:  No fault. Retention purges past the run's start, and less than `idle_timeout` (the
default 30 minutes) has passed since
          the partition started or moved. `retention_age` is 20 s here. Then 10 new sessions
          send one request each. `--control` sets `idle_timeout` to 5 s.
Expected: They are compared: they have no earlier request, so none was purged, and the worker
has seen the whole run.
Actual:   All are dropped as `overlay_lost`.
Cause:    crates/replay/src/partition/reader.rs:74-81 looks up the history of every session that
is first seen within `idle_timeout` of
          the initial cursor. crates/replay/src/history.rs:53, 66-70 sets `missing_through` to
          the log's current purge time, even with no request found, and although that time is
          after the cursor. reader.rs:124-129 then drops the whole session.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, Case, wait_until

case = Case(
    policy='[inbound."GET /dishes"]',
    settings={
        "storage.retention_age": '"20s"',
        **({"replay.idle_timeout": '"5s"'} if IS_CONTROL_RUN else {}),
    },
)


@case.add_route("GET /dishes")
def list_dishes(request):
    return {}


def test_case(cluster):
    cluster.start_run()
    started_at = time.time_ns()

    def has_purged_run_start():
        cluster.send_request("earlier", "GET", "/dishes")
        return (
            json.loads(cluster.run_command("status", "--json"))["shards"][0]["purged_through"]
            > started_at
        )

    wait_until(has_purged_run_start, "a purge past the run's start", interval_seconds=1)
    for _ in range(10):
        cluster.send_request("new", "GET", "/dishes")
    cluster.run_command("run", "stop", "--wait")
    run = json.loads(cluster.run_command("ledger", "--json"))["runs"]["1"]
    print(f"{cluster.request_count} sent; {run}")
    return "dropped {}", f"dropped {run['dropped']}"


case.run_test(test_case)
