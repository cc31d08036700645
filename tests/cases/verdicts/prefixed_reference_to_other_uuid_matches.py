"""ROUTE-5: a charge whose reference and idempotency key are `order-UUID` matches with any UUID.

Trigger: a checkout generates an order's UUID, stores and returns it, and sends `order-UUID` to the
provider. The candidate sends `order-` and a fresh UUID, so no charge belongs to its order.
Expected: `mismatch`: two random values must be equal on both sides or on neither.
Actual: every request matches, and the gate passes.
Cause: `remove_side_noise` (crates/diff/src/profile/noise.rs) pairs whole terms, and `align_terms`
(crates/diff/src/text.rs) does not split a term that looks random, so `order-UUID` and `UUID` are
unrelated values.
--control: the prefix is `order:`, which is a term of its own.
"""

import uuid

from cluster import IS_CONTROL
from user_cluster import Case

POLICY = """
inbound."POST /checkout".keep = ["body.amount", "response.order_id"]
outbound."POST 127.0.0.1/charges".keep = ["body.amount", "body.reference", "response.status"]
table.orders.keep = ["id", "amount"]
"""
PREFIX = "order:" if IS_CONTROL else "order-"
case = Case(
    POLICY,
    schema="CREATE TABLE orders (id uuid PRIMARY KEY, amount int);",
)


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {"status": "succeeded"}


@case.add_route("POST /checkout")
def create_order(request):
    order_id, amount = str(uuid.uuid4()), request.parse_json()["amount"]
    request.execute_sql("INSERT INTO orders VALUES (%s, %s)", order_id, amount)
    reference = PREFIX + (str(uuid.uuid4()) if request.is_regressed else order_id)
    charge = {"amount": amount, "reference": reference}
    request.call_provider("POST", "/charges", charge, {"idempotency-key": reference})
    return {"order_id": order_id}


def test_case(cluster):
    for index in range(30):
        cluster.send_request("checkout", "POST", "/checkout", {"amount": 1000 + index})
    cluster.check_regression()


case.run_test(test_case)
