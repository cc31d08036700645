"""RECORD-9: a request that is in flight while a generation is cut runs on a snapshot with its
own write.

Trigger:  There is no change log. An idempotent `POST /orders` commits, and responds 8 s later.
Meanwhile `snapshot create`
          cuts a generation. The candidate stores a wrong total. `--control` cuts the generation
          before the request.
Expected: A `mismatch`, on the newest generation that precedes the request's start, or else an
inconclusive verdict.
Actual:   A `match`: both sides find production's row in the snapshot and skip the write.
Cause:    crates/replay/src/partition/reader.rs:119-120 takes the time of the first response as
the session's start, so it selects a
          generation that was cut after the request began, and `predates_snapshot` is false
          (crates/replay/src/session.rs:49).
"""

import os
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Response, wait_until

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, total_cents int);",
    snapshot_method="copy",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[table.orders]
keep = ["id", "total_cents"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql(
        "INSERT INTO orders VALUES (%s, %s) ON CONFLICT DO NOTHING",
        request.parse_json()["order_id"],
        1500 + request.is_regressed,
    )
    # Only production is slow, as it is when it waits for a lock or a provider.
    time.sleep(0 if "SERVICE_VERSION" in os.environ else 8)
    return Response({}, 201)


def test_case(cluster):
    cluster.start_run("--candidate", "v1")
    if IS_CONTROL_RUN:
        cluster.run_command("snapshot", "create")
    sender = threading.Thread(
        target=cluster.send_request, args=("regressed", "POST", "/orders", {"order_id": 7100})
    )
    sender.start()
    wait_until(lambda: cluster.execute_sql("SELECT 1 FROM orders"), "production's commit")
    if not IS_CONTROL_RUN:
        cluster.run_command("snapshot", "create")
    sender.join()
    cluster.run_command("run", "stop", "--wait")
    cluster.start_run("--range-of", "1", "--wait")
    return (
        "0 regressed orders match",
        f"{cluster.count_outcomes()['regressed']['match']} regressed orders match",
    )


case.run_test(test_case)
