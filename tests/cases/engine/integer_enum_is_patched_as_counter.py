"""ENGINE-19: an accepted change of an integer enum is added to another writer's value.

Trigger:  `orders.state` is an integer enum. On payment v1 stores 2, and v2 stores its new code 5, which a rule
          accepts. Both answer `paid`. The kitchen's service then sets the state to 3, and the customer reads the order.
Expected: Both sides read 3, and every request matches.
Actual:   The candidate reads 6, which nobody wrote, and each read is a mismatch.
Cause:    The session's patch takes each update of an integer for a counter's, and applies production's value plus the
          difference (`engine/patch/row.rs`).
--control makes the column `text`.
Needs psycopg2.
"""

import psycopg2

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={
        "replay.candidate": '"v2"',
        "compare.rule": '[{ action = "accept", field = "orders.state", reason = "New code" }]',
    },
    schema=f"""
CREATE TABLE orders (id int PRIMARY KEY, state {"text" if IS_CONTROL else "int"});
INSERT INTO orders SELECT id, 1 FROM generate_series(7300, 7399) AS id;
""",
    policy="""
[shared]
keep = ["path.id", "response.state"]
[inbound."POST /orders/{id}/payment"]
[inbound."GET /orders/{id}"]
[table.orders]
keep = ["id", "state"]
""",
)
STATE_NAMES = {1: "new", 2: "paid", 3: "cooking", 4: "delivered", 5: "paid"}


@case.add_route("POST /orders/{id}/payment")
def pay_order(request):
    state = "5" if request.is_regressed else "2"
    request.execute_sql(
        "UPDATE orders SET state = %s WHERE id = %s", state, request.path_parameters["id"]
    )
    return {"state": "paid"}


@case.add_route("GET /orders/{id}")
def get_order(request):
    statement = "SELECT state FROM orders WHERE id = %s"
    state = int(request.execute_sql(statement, request.path_parameters["id"])[0]["state"])
    return {"state": STATE_NAMES.get(state, f"unknown {state}")}


def test_case(cluster):
    connection = psycopg2.connect(cluster.database_url)
    connection.autocommit = True
    for order_id in range(7300, 7315):
        cluster.send_request("payment", "POST", f"/orders/{order_id}/payment", session=order_id)
        connection.cursor().execute("UPDATE orders SET state = '3' WHERE id = %s", [order_id])
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
    return cluster.check_unchanged("v2")


case.run_test(test_case)
