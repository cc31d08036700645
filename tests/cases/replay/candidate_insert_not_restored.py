"""PATCH-3: an executor does not restore a candidate's own row.

Trigger: no fault. `POST /orders` creates an order with a random reference. The candidate also inserts a
summary under that reference, which a rule accepts, and `GET /orders/{id}` of the same session joins it.
With --control, the summary has the order's key. With --embedded, it has the text `order:KEY`.
With --generated, it has the order's key, and its table has a generated column.
"""

import os
import sys
import time
import uuid

from node_cluster import IS_CONTROL_RUN, Case

LINK = "reference"
if IS_CONTROL_RUN or "--generated" in sys.argv:
    LINK = "id::text"
elif "--embedded" in sys.argv:
    LINK = "'order:' || id"
GENERATED = (
    ", tax int GENERATED ALWAYS AS (total / 5) STORED" if "--generated" in sys.argv else ", tax int"
)
case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.quantity", "response.id"]
[inbound."GET /orders/{id}"]
keep = ["path.id", "response.total"]
[table.orders]
keep = ["id", "reference", "quantity"]
[table.summaries]
keep = ["link", "total", "tax"]
""",
    schema=f"""
CREATE TABLE orders (id serial PRIMARY KEY, reference text UNIQUE, quantity int);
CREATE TABLE summaries (link text PRIMARY KEY, total int{GENERATED});
""",
    settings={"compare.rule": '[{ action = "accept", field = "summaries*", reason = "New" }]'},
    environment={"LINK": LINK},
)


@case.add_route("POST /orders")
def create_order(request):
    statement = "INSERT INTO orders (reference, quantity) VALUES (%s, %s) RETURNING id"
    (order,) = request.execute_sql(statement, str(uuid.uuid4()), request.parse_json()["quantity"])
    if request.is_regressed:
        query = f"SELECT {os.environ['LINK']}, quantity * 850 FROM orders WHERE id = %s"
        request.execute_sql(f"INSERT INTO summaries (link, total) {query}", order["id"])
    return dict(order)


@case.add_route("GET /orders/{id}")
def get_order(request):
    query = "SELECT quantity * 850 AS total FROM orders"
    if request.is_regressed:
        query = f"SELECT total FROM orders LEFT JOIN summaries ON link = {os.environ['LINK']}"
    return dict(request.execute_sql(f"{query} WHERE id = %s", request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    for index in range(1, 13):
        body = {"quantity": 40 + index}
        order = cluster.send_request("create", "POST", "/orders", body, session=index).parse_json()
        time.sleep(0.3)
        cluster.send_request("read", "GET", f"/orders/{order['id']}", session=index)
    match_count = cluster.finish_run()["read"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 12, "gate_exit_status": 0}, actual


case.run_test(test_case)
