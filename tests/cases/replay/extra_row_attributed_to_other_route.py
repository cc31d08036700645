"""RECORD-3: a write that only the candidate makes is a `match`, and the gate passes.

Trigger:  No fault. `POST /orders` decrements `stock` in every version. `POST /quotes` writes
nothing in production, but
          the candidate also decrements `stock` if quantity is 9. Those quotes arrive after the
          route's first 256 matches, each beside another customer's order. `--control` sends
          them without the concurrent orders.
Expected: Each such quote is a `mismatch`, or at least the unpaired transaction fails the gate
as an uncompared effect.
Actual:   They are matches, the report lists no uncompared effect, and `report --check` exits
with 0.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case, Response

REGRESSED_COUNT = 10
case = Case(
    schema="CREATE TABLE stock (id int PRIMARY KEY, portions int); INSERT INTO stock SELECT generate_series(1, 50), 90000;",
    policy="""
[inbound."POST /orders"]
keep = ["request.dish_id", "request.quantity"]
[inbound."POST /quotes"]
keep = ["request.dish_id", "request.quantity", "response.total_cents"]
[table.stock]
keep = ["id", "portions"]
""",
)


def decrement_stock(request):
    body = request.parse_json()
    request.execute_sql(
        "UPDATE stock SET portions = portions - %s WHERE id = %s", body["quantity"], body["dish_id"]
    )


@case.add_route("POST /orders")
def create_order(request):
    decrement_stock(request)
    return Response({}, 201)


@case.add_route("POST /quotes")
def create_quote(request):
    quantity = request.parse_json()["quantity"]
    if request.is_regressed and quantity == 9:
        decrement_stock(request)
    return {"total_cents": quantity * 850}


def test_case(cluster):
    cluster.start_run()
    for index in range(300):
        cluster.send_request(
            "quote", "POST", "/quotes", {"dish_id": index % 50 + 1, "quantity": index % 4 + 1}
        )
        if index % 20 == 0:
            cluster.send_request(
                "order", "POST", "/orders", {"dish_id": index % 25 + 1, "quantity": 2}
            )
    cluster.wait_for_verdicts()
    with ThreadPoolExecutor(2) as executor:
        for index in range(REGRESSED_COUNT):
            executor.submit(
                cluster.send_request,
                "regressed",
                "POST",
                "/quotes",
                {"dish_id": 30 + index, "quantity": 9},
            )
            if not IS_CONTROL_RUN:
                executor.submit(
                    cluster.send_request,
                    "order",
                    "POST",
                    "/orders",
                    {"dish_id": 1 + index, "quantity": 2},
                )
            time.sleep(0.5)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 regressed quotes match, gate exit status 1",
        f"{outcomes['regressed']['match']} regressed quotes match, gate exit status {gate_status}",
    )


case.run_test(test_case)
