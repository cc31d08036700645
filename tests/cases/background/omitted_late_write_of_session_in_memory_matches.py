"""CLOCKED-8: an omitted late write matches if it needs the session's memory.

Trigger: the service keeps carts in memory. Viewing a cart that has items saves it 1 s later, and the candidate omits
that. The route's first requests have empty carts, so its windows pass during later requests.
Expected: no view of a filled cart matches, and the gate fails.
Cause: `check_window` executes a suspect on a spare pair without the session's earlier requests, and finds no further
effect there. The control's write then counts for the request during which it ran, whose repetition lacks it.
With --control, the request has the number of items, so no memory is needed.
"""

import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    policy="""
[inbound."POST /cart"]
[inbound."GET /cart"]
keep = ["query.count", "response.count"]
[inbound."GET /menu"]
[table."*"]
keep = ["id", "item_count"]
""",
    schema="CREATE TABLE saved_carts (id serial PRIMARY KEY, item_count int);",
    settings={"replay.candidate": '"v2"'},
)
item_counts: dict[str, int] = {}
case.add_route("GET /menu")(lambda request: {})


@case.add_route("POST /cart")
def fill_cart(request):
    item_counts[request.headers["x-session"]] = 3
    return {}


@case.add_route("GET /cart")
def get_cart(request):
    item_count = item_counts.get(request.headers["x-session"], 0)
    if IS_CONTROL:
        item_count = int(request.query.get("count", 0))
    if item_count and not request.is_regressed:
        arguments = ["INSERT INTO saved_carts (item_count) VALUES (%s)", item_count]
        threading.Timer(1, request.execute_sql, arguments).start()
    return {"count": item_count}


def test_case(cluster):
    for index in range(10):
        cluster.send_request("unaffected", "POST", "/cart", {}, session=f"customer{index}")
    for path in ["/cart", "/menu"] * 5:
        cluster.send_request("unaffected", "GET", path)
    # A spare pair may have executed the first sessions' requests for another purpose.
    for index in range(4, 9):
        cluster.send_request("wrong", "GET", "/cart?count=3", session=f"customer{index}")
        for _ in range(5):
            time.sleep(0.3)
            cluster.send_request("unaffected", "GET", "/menu")
    return cluster.check_regression()


case.run_test(test_case)
