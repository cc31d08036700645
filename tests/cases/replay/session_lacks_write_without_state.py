"""LANELESS-1: a mismatch must show the session's own write, although that write had no state of production.

Trigger: The snapshot node is down while the candidate writes another priority. After its restart,
         the session reads that row in a response that always differs.
"""

import time

from node_cluster import Case

case = Case(
    # A request waits this long for a stalled change log.
    settings={"replay.max_lag": '"8s"'},
    schema="CREATE TABLE orders (id int PRIMARY KEY, priority int)",
    policy="""
[inbound."GET /menu"]
[inbound."POST /orders"]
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


@case.add_route("GET /orders")
def get_order(request):
    return request.execute_sql("SELECT priority FROM orders")[0] if request.is_regressed else {}


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("menu", "GET", "/menu")
    cluster.wait_for_verdicts()
    cluster.stop_node("snapshot")
    cluster.send_request("write", "POST", "/orders", session="user")
    cluster.wait_for_verdicts()
    cluster.start_node("snapshot")
    time.sleep(10)
    cluster.send_request("read", "GET", "/orders", session="user")
    cluster.finish_run()
    (verdict,) = [it for it in cluster.list_verdicts() if it["route"] == "GET /orders"]
    return ["2"], [difference["candidate"] for difference in verdict["differences"]]


case.run_test(test_case)
