"""FINAL-1: a mismatch shows an outdated patch after an equal write that had no state of production.

Trigger: The candidate inserts priority 2 instead of 1, which becomes a patch. While the snapshot node
         is down, both sides set 5 and then 1. The session then reads it in a response that always differs.
--control: The snapshot node stays up.
VARIANT=failover: The insert has no state of production, and the worker restarts before the read.
VARIANT=many: The insert has no state of production, and 60 reads follow.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN, Case

VARIANT = os.environ.get("VARIANT")
case = Case(
    # A request waits this long for a stalled change log.
    settings={"replay.max_lag": '"20s"'},
    schema="CREATE TABLE orders (id int PRIMARY KEY, priority int)",
    policy="""
[inbound."GET /menu"]
[inbound."POST /orders"]
[inbound."POST /priority"]
keep = ["request.priority"]
[inbound."GET /orders"]
keep = ["response.priority"]
[table.orders]
keep = ["id", "priority"]
""",
)
case.add_route("GET /menu")(lambda request: {})


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql("INSERT INTO orders VALUES (7100, %s)", 2 if request.is_regressed else 1)
    return {}


@case.add_route("POST /priority")
def set_priority(request):
    request.execute_sql("UPDATE orders SET priority = %s", request.parse_json()["priority"])
    return {}


@case.add_route("GET /orders")
def get_order(request):
    return request.execute_sql("SELECT priority FROM orders")[0] if request.is_regressed else {}


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("menu", "GET", "/menu")
    if not VARIANT:
        cluster.send_request("insert", "POST", "/orders", session="user")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("snapshot")
    if VARIANT:
        cluster.send_request("insert", "POST", "/orders", session="user")
    for priority in () if VARIANT else (5, 1):
        cluster.send_request("update", "POST", "/priority", {"priority": priority}, session="user")
        # A request that is queued behind that wait would be shed.
        cluster.wait_for_verdicts()
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.start_node("snapshot")
    if VARIANT == "failover":
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    time.sleep(10)
    read_count = 60 if VARIANT == "many" else 1
    for _ in range(read_count):
        cluster.send_request("read", "GET", "/orders", session="user")
    cluster.finish_run()
    verdicts = [it for it in cluster.list_verdicts() if it["route"] == "GET /orders"]
    actual = [difference["candidate"] for it in verdicts for difference in it["differences"]]
    return ["2" if VARIANT else "1"] * read_count, actual


case.run_test(test_case)
