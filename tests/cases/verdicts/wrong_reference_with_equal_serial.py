"""VERDICT-3: a reference to the wrong new row is a match if its number equals the control's.

Trigger: the primary keys come from a sequence.
  delivery  The candidate inserts the drop-off address before the pickup address, but still
  unpacks the returned IDs as
            (pickup_id, dropoff_id). Every courier is sent from the customer to the restaurant.
  order     The candidate reserves an ID with nextval() and returns and charges it, but inserts
  the row with the column's
            default. The row has the next ID, so the customer and the provider get an ID that no
            order has.
Expected: mismatch ("The keys that the sides generate are mapped one to one, so a wrong
reference is a difference").
Actual: every request is a match, and `report --check` exits with 0.
--control makes the same wrong references while the rows keep the control's keys.
"""

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE addresses (id serial PRIMARY KEY, street text);
CREATE TABLE deliveries (id serial PRIMARY KEY, pickup_id int REFERENCES addresses, dropoff_id int REFERENCES addresses);
CREATE TABLE orders (id serial PRIMARY KEY, amount int);
""",
    policy="""
[shared]
keep = ["body.amount", "body.order_id"]
[inbound."POST /delivery"]
[inbound."POST /order"]
[outbound."POST /charges"]
[table."*"]
keep = ["id", "pickup_id", "dropoff_id", "amount"]
""",
)
case.add_provider_route("POST /charges")(lambda request: {"ok": True})


@case.add_route("POST /delivery")
def create_delivery(request):
    body = request.parse_json()
    streets = [body["pickup"], body["dropoff"]]
    if request.is_regressed and not IS_CONTROL:
        streets.reverse()
    rows = request.execute_sql(
        "INSERT INTO addresses (street) VALUES (%s), (%s) RETURNING id", *streets
    )
    if request.is_regressed and IS_CONTROL:
        rows.reverse()
    request.execute_sql(
        "INSERT INTO deliveries (pickup_id, dropoff_id) VALUES (%s, %s)",
        rows[0]["id"],
        rows[1]["id"],
    )
    return {}


@case.add_route("POST /order")
def create_order(request):
    amount = request.parse_json()["amount"]
    order_id = request.execute_sql("SELECT nextval('orders_id_seq') AS id")[0]["id"]
    if request.is_regressed and not IS_CONTROL:
        request.execute_sql("INSERT INTO orders (amount) VALUES (%s)", amount)
    else:
        request.execute_sql("INSERT INTO orders (id, amount) VALUES (%s, %s)", order_id, amount)
        order_id -= request.is_regressed
    request.call_provider("POST", "/charges", {"order_id": order_id, "amount": amount})
    return {"order_id": order_id}


def test_case(cluster):
    for index in range(12):
        cluster.send_request(
            "delivery",
            "POST",
            "/delivery",
            {"pickup": f"{index + 1} Mill Lane", "dropoff": f"{index + 40} Harbour Road"},
        )
        cluster.send_request("order", "POST", "/order", {"amount": 1250 + index})
    return cluster.check_regression()


case.run_test(test_case)
