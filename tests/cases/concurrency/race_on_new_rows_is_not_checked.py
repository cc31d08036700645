"""TIMELINE-9: a lost update passes the gate if each request needs a row that its session has just created.

Trigger: each session creates a cart and checks it out. The candidate's checkout reads the stock and writes it
back in two statements.
Cause: `RaceCheck::new` (crates/replay/src/engine/races/check.rs) runs both requests on the earlier one's state, which
lacks the later cart. The control answers 404, so every pair is skipped, and the gate needs no checked pair.
With --control, all carts are created before the first checkout.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

CART_IDS = range(7100, 7130)
case = Case(
    policy="""
[inbound."POST /carts/{id}"]
keep = ["path.id"]
[inbound."POST /carts/{id}/checkout"]
keep = ["path.id"]
[table."*"]
keep = ["id", "quantity"]
""",
    schema="""
CREATE TABLE carts (id int PRIMARY KEY);
CREATE TABLE stock (id int PRIMARY KEY, quantity int);
INSERT INTO stock VALUES (1, 5000);
""",
)


@case.add_route("POST /carts/{id}")
def create_cart(request):
    request.execute_sql("INSERT INTO carts VALUES (%s)", request.path_parameters["id"])
    return {}


@case.add_route("POST /carts/{id}/checkout")
def check_out_cart(request):
    if not request.execute_sql(
        "DELETE FROM carts WHERE id = %s RETURNING id", request.path_parameters["id"]
    ):
        return Response({}, 404)
    if request.is_regressed:
        [row] = request.execute_sql("SELECT quantity FROM stock")
        request.execute_sql("UPDATE stock SET quantity = %s", row["quantity"] - 1)
    else:
        request.execute_sql("UPDATE stock SET quantity = quantity - 1")
    return {}


def test_case(cluster):
    cluster.start_run()
    steps = [(cart_id, suffix) for cart_id in CART_IDS for suffix in ("", "/checkout")]
    if IS_CONTROL_RUN:
        steps.sort(key=lambda step: step[1])
    for cart_id, suffix in steps:
        cluster.send_request(
            "cart", "POST", f"/carts/{cart_id}{suffix}", {}, session=f"customer{cart_id}"
        )
        time.sleep(0.05)
    cluster.finish_run()
    routes = json.loads(cluster.run_command("report", "--json"))["routes"]
    for route in routes:
        print(route["route"], route["race_check"])
    racing_routes = [route["route"] for route in routes if route["has_concurrency_regression"]]
    return (1, ["POST /carts/{id}/checkout"]), (cluster.check_gate(), racing_routes)


case.run_test(test_case)
