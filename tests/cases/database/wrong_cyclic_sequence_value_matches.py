"""DATABASE-23: a wrong value from a cyclic sequence is a `match`.

Trigger:  the pickup number comes from a sequence with MAXVALUE 999 CYCLE. The candidate returns
the next order's number
          (off by one).
Expected: every request is a mismatch.
Actual:   every request is a match, and `report --check` exits with 0.
Cause:    (inferred from the control) crates/database/src/setup.rs:28 omits cyclic sequences
from those that are set back
          before each round. So the control's value differs between rounds with equal inputs, is
          taken as random, and the candidate's only has to be near it.
Control:  the sequence does not cycle.
"""

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found

case = DatabaseCase(
    schema=f"""
CREATE SEQUENCE pickup_number MAXVALUE 999 {"NO" if IS_CONTROL else ""} CYCLE;
SELECT setval('pickup_number', 100);
CREATE TABLE orders (order_id int PRIMARY KEY, pickup_number int DEFAULT nextval('pickup_number'));
""",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id", "response.pickup_number"]
[table.orders]
keep = ["order_id", "pickup_number"]
""",
    settings={"database.snapshot.continued_sequences": '["pickup_number"]'},
)


@case.add_route("POST /orders")
def create_order(request):
    [row] = request.execute_sql(
        "INSERT INTO orders (order_id) VALUES (%s) RETURNING pickup_number",
        request.parse_json()["order_id"],
    )
    return Response({"pickup_number": row["pickup_number"] + request.is_regressed})


case.run_test(lambda cluster: check_regression_is_found(cluster, "/orders"))
