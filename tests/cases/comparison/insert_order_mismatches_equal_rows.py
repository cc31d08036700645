"""USER-20: inserting the same rows in another order is a mismatch.

Trigger: the candidate inserts the same rows as the control, in reverse order. They are (1)
three reminders that differ only in their timestamp, or (2) two shipments that differ only in
their items.
Expected: no mismatch, since the rows are equal but for their generated keys. That is the result
if they differ in an integer.
Actual: every request is a mismatch, in `reminders.due_at` or `shipment_items.shipment_id`.
Cause: `compute_distance` (crates/diff/src/channel/rows/mod.rs:149) gives every timestamp the
distance 0, even where another row has the very same value, and parents are paired before their
children are looked at (mod.rs:81-85). `pair_elements` (crates/diff/src/pairing.rs:84) then
breaks the ties by the order of insertion.
--control: each row also has a distinct integer.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    schema="""
CREATE TABLE reminders (id serial PRIMARY KEY, order_id int, label int, due_at timestamptz);
CREATE TABLE shipments (id serial PRIMARY KEY, order_id int, label int);
CREATE TABLE shipment_items (id serial PRIMARY KEY, shipment_id int REFERENCES shipments, product_id int);
""",
    policy="""
[inbound."POST /reminders"]
keep = ["request.order_id"]
[inbound."POST /shipments"]
keep = ["request.order_id"]
[table."*"]
keep = ["id", "order_id", "label", "due_at", "shipment_id", "product_id"]
""",
)


@case.add_route("POST /reminders")
def create_reminders(request):
    for day in sorted([1, 2, 3], reverse=request.is_regressed):
        request.execute_sql(
            "INSERT INTO reminders (order_id, label, due_at) VALUES (%s, %s, %s)",
            request.parse_json()["order_id"],
            day if IS_CONTROL else 0,
            f"2031-03-0{day} 09:00+00",
        )
    return {}


@case.add_route("POST /shipments")
def create_shipments(request):
    for product_id in sorted([11, 12], reverse=request.is_regressed):
        rows = request.execute_sql(
            "INSERT INTO shipments (order_id, label) VALUES (%s, %s) RETURNING id",
            request.parse_json()["order_id"],
            product_id if IS_CONTROL else 0,
        )
        request.execute_sql(
            "INSERT INTO shipment_items (shipment_id, product_id) VALUES (%s, %s)",
            rows[0]["id"],
            product_id,
        )
    return {}


def test_case(cluster):
    for order_id in range(7100, 7106):
        cluster.send_request("reminders", "POST", "/reminders", {"order_id": order_id})
        cluster.send_request("shipments", "POST", "/shipments", {"order_id": order_id})
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(
        dict.fromkeys(outcomes, 0),
        {label: counter["mismatch"] for label, counter in outcomes.items()},
    )


case.run_test(test_case)
