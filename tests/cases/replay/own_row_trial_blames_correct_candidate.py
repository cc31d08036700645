"""WINDOW-2: a correct candidate fails the gate if it reads its own update after another writer's.

Trigger:  The candidate's `POST /orders` also copies the zone into `shipments`, which a rule accepts.
          Its `GET` reads that copy once another writer has assigned a courier. `--control` assigns none.
Expected: No mismatch: "shadow reads see that session's own earlier shadow writes" (B19).
Actual:   12 of 12 reads are `not_reproduced`, which fails the gate.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id", "request.zone"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.id", "response.zone"]
[table.orders]
keep = ["id", "zone", "courier_id"]
[table.shipments]
keep = ["order_id", "zone"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, zone int, courier_id int);
CREATE TABLE shipments (order_id int PRIMARY KEY, zone int);
INSERT INTO shipments SELECT generate_series(70000, 70011);
""",
    settings={
        "compare.rule": '[{ action = "accept", field = "shipments*", reason = "Migration" }]'
    },
)


@case.add_route("POST /orders")
def create_order(request):
    body = request.parse_json()
    request.execute_sql("INSERT INTO orders VALUES (%s, %s)", body["id"], body["zone"])
    if request.is_regressed:
        statement = "UPDATE shipments SET zone = %s WHERE order_id = %s"
        request.execute_sql(statement, body["zone"], body["id"])
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    order_id = int(request.path_parameters["id"])
    (row,) = request.execute_sql("SELECT * FROM orders WHERE id = %s", order_id)
    if request.is_regressed and row["courier_id"]:
        (row,) = request.execute_sql("SELECT * FROM shipments WHERE order_id = %s", order_id)
    return {"id": order_id, "zone": row["zone"]}


def test_case(cluster):
    cluster.start_run()
    order_ids = range(70000, 70012)
    for order_id in order_ids:
        body = {"id": order_id, "zone": order_id % 7 + 1}
        cluster.send_request("order", "POST", "/orders", body, session=order_id)
    if not IS_CONTROL_RUN:
        cluster.execute_sql("UPDATE orders SET courier_id = 4")
    time.sleep(2)
    for order_id in order_ids:
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
    mismatch_count = cluster.finish_run()["read"]["mismatch"]
    actual = {"mismatch_count": mismatch_count, "gate_exit_status": cluster.check_gate()}
    return {"mismatch_count": 0, "gate_exit_status": 0}, actual


case.run_test(test_case)
