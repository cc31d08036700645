"""LEDGER-3: a deterministic wrong row is a match if the session's previous request wrote that table.

Trigger: no fault. `POST /orders` always inserts into `entries`. `POST /orders/{id}/confirm` does so
only for a rare request with a tip, and the candidate writes a hundred times the tip. Such requests
come after the route's first 256, each right after its session's order.
With --control, `POST /orders` inserts into another table.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."POST /orders/{id}/confirm"]
keep = ["path.id", "request.tip_cents"]
[table.entries]
keep = ["id", "order_id", "amount_cents"]
[table.orders]
keep = ["id", "order_id", "amount_cents"]
""",
    schema="""
CREATE TABLE entries (id serial PRIMARY KEY, order_id int, amount_cents int);
CREATE TABLE orders (id serial PRIMARY KEY, order_id int, amount_cents int);
""",
    environment={"ORDER_TABLE": "orders" if IS_CONTROL_RUN else "entries"},
)


@case.add_route("POST /orders")
def create_order(request):
    statement = f"INSERT INTO {os.environ['ORDER_TABLE']} VALUES (DEFAULT, %s, 1850)"
    request.execute_sql(statement, request.parse_json()["id"])
    return {}


@case.add_route("POST /orders/{id}/confirm")
def confirm_order(request):
    if tip_cents := request.parse_json()["tip_cents"]:
        amount_cents = tip_cents * 100 if request.is_regressed else tip_cents
        statement = "INSERT INTO entries VALUES (DEFAULT, %s, %s)"
        request.execute_sql(statement, request.path_parameters["id"], amount_cents)
    return {}


def test_case(cluster):
    cluster.start_run()
    for index in range(400):
        order_id, has_tip = 70000 + index, index in (330, 350, 370)
        cluster.send_request("order", "POST", "/orders", {"id": order_id}, session=order_id)
        label, body = ("wrong", {"tip_cents": 250}) if has_tip else ("plain", {"tip_cents": 0})
        cluster.send_request(label, "POST", f"/orders/{order_id}/confirm", body, session=order_id)
        time.sleep(0.01)
    match_count = cluster.finish_run()["wrong"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)
