"""DATABASE-3: an UPDATE of the wrong row is a `match` if no primary key value differs
afterwards.

Trigger:  the candidate cancels another order's delivery, in a table that has a UNIQUE column
and no primary key.
          With --key-update, the table has a primary key, and the candidate moves another
          guest's cart items into the customer's cart (UPDATE cart_items SET cart_id = ... WHERE
          cart_id = WRONG).
Expected: every request is a mismatch, and the gate fails.
Actual:   every request is a match, and `report --check` exits with 0.
Cause:    crates/diff/src/channel/rows/mod.rs:220-229. For an update, only the new values of
primary key columns and the
          columns that the statement changed are compared. The old image, which says which row
          it was, never is.
Control:  the same wrong row in a table with a primary key that the statement does not change.
"""

import sys

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found

IDENTITY = (
    "ADD PRIMARY KEY (order_id)"
    if IS_CONTROL
    else "REPLICA IDENTITY USING INDEX deliveries_order_id_key"
)
case = DatabaseCase(
    schema=f"""
CREATE TABLE deliveries (order_id int NOT NULL UNIQUE, status text, amount int);
ALTER TABLE deliveries {IDENTITY};
INSERT INTO deliveries SELECT order_id, 'open', order_id FROM generate_series(7000, 7999) order_id;
CREATE TABLE cart_items (cart_id int, item_id int, quantity int, PRIMARY KEY (cart_id, item_id));
INSERT INTO cart_items SELECT cart_id, 1, cart_id FROM generate_series(7000, 7999) cart_id;
""",
    policy="""
[inbound."POST /orders/{action}"]
keep = ["path.action", "request.order_id"]
[table."*"]
keep = ["order_id", "status", "amount", "cart_id", "item_id", "quantity"]
""",
)


@case.add_route("POST /orders/{action}")
def update_order(request):
    order_id = request.parse_json()["order_id"]
    selected_id = order_id + 500 * request.is_regressed
    if request.path_parameters["action"] == "merge":
        request.execute_sql(
            "UPDATE cart_items SET cart_id = %s WHERE cart_id = %s", order_id + 10000, selected_id
        )
    else:
        request.execute_sql(
            "UPDATE deliveries SET status = 'cancelled' WHERE order_id = %s", selected_id
        )
    return Response({})


route = "/orders/merge" if "--key-update" in sys.argv and not IS_CONTROL else "/orders/cancel"
case.run_test(lambda cluster: check_regression_is_found(cluster, route))
