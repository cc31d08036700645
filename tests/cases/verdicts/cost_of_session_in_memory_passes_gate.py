"""CLOCKED-1: a query for every row passes the gate on cost if the rows are in the session's memory.

Trigger: the service keeps carts in memory, and answers 200 with an empty cart for an unknown session. The
candidate has one statement for each of a cart's 20 items, and the control has one for all.
Expected: the gate fails, since the confirmation repeats the session's earlier requests.
Cause: `measure_on_spare_pair` repeats them only if the control's status changes, so it measures an empty cart.
With --control, an unknown session gets 404.
"""

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    policy="""
[inbound."POST /cart"]
[inbound."GET /cart"]
keep = ["response.count"]
[table.items]
keep = ["id"]
""",
    schema="CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 50);",
    settings={"replay.candidate": '"v2"'},
)
carts: dict[str, list[int]] = {}


@case.add_route("POST /cart")
def fill_cart(request):
    carts[request.headers["x-session"]] = list(range(1, 21))
    return {}


@case.add_route("GET /cart")
def get_cart(request):
    item_ids = carts.get(request.headers["x-session"], [])
    if IS_CONTROL and not item_ids:
        return Response({}, 404)
    batches = [[item_id] for item_id in item_ids] if request.is_regressed else [item_ids]
    statement = "SELECT id FROM items WHERE id = ANY(%s)"
    return {"count": sum(len(request.execute_sql(statement, batch)) for batch in batches)}


def test_case(cluster):
    for index in range(10):
        cluster.send_request("fill", "POST", "/cart", {}, session=f"customer{index}")
        cluster.send_request("read", "GET", "/cart", session=f"customer{index}")
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    route = next(route for route in cluster.report["routes"] if route["route"] == "GET /cart")
    cost = route["cost"]["statements"]
    return bool(cost["increase"]) and gate_status == 1, (
        f"expected: an increase, report --check exits 1; actual: {cost}, exits {gate_status}"
    )


case.run_test(test_case)
