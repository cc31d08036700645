"""VERDICT-2: a wrong ID in a path that also has a random ID is a match.

Trigger: a call's path, a Location header or a cookie contains a generated UUID or token.
  transfer  The candidate sends the money to the wrong account: PUT
  /accounts/ORDER_ID/transfers/UUID.
  receipt   Its Location names the wrong order: /orders/ACCOUNT_ID/receipts/TOKEN.
  order     Its Location has the UUID of the payment row instead of the order row's:
  /orders/UUID.
  cart      Its cookie has the wrong account: cart=ORDER_ID:TOKEN.
The mistake affects amounts from 1250, which are 12 of each route's 16 requests. (If it affects
a route's very first request, that one alone can be a mismatch, because the learned prefix still
contains its ID.)
Expected: mismatch ("In a text, only the words that vary are noise"; "a wrong reference is a
difference").
Actual: every affected request is a match, and `report --check` exits with 0.
Cause: crates/diff/src/pair.rs:303-322. `is_token(reference, actual)` is applied to the whole
value, and `is_opaque` (identifier/shape.rs:100) allows `/`, `:` and `=`. So the aligned terms
are discarded and the whole path becomes one random value, of which only length, character
classes and prefix are checked (profile/format.rs:103-122).

--control makes the same mistakes in values without a random part, and with the order's UUID in
a body field."""

import secrets
import uuid

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE orders (id uuid PRIMARY KEY, amount int);
CREATE TABLE payments (id uuid PRIMARY KEY, order_id uuid REFERENCES orders);
""",
    policy="""
[shared]
keep = ["body.amount", "body.account_id", "body.order_id", "header.location"]
[inbound."POST /transfer"]
[inbound."POST /receipt"]
[inbound."POST /order"]
[inbound."POST /cart"]
[outbound."PUT /accounts/{account_id}/transfers/{transfer_id}"]
keep = ["path.account_id", "path.transfer_id"]
[table.orders]
keep = ["id", "amount"]
[table.payments]
keep = ["id", "order_id"]
""",
)
case.add_provider_route("PUT /accounts/{account_id}/transfers/{transfer_id}")(
    lambda request: {"ok": True}
)


def is_affected(request):
    return request.is_regressed and request.parse_json()["amount"] >= 1250


@case.add_route("POST /transfer")
def create_transfer(request):
    body = request.parse_json()
    account_id = body["order_id" if is_affected(request) else "account_id"]
    transfer_id = "next" if IS_CONTROL else uuid.uuid4()
    request.call_provider(
        "PUT", f"/accounts/{account_id}/transfers/{transfer_id}", {"amount": body["amount"]}
    )
    return {}


@case.add_route("POST /receipt")
def create_receipt(request):
    order_id = request.parse_json()["account_id" if is_affected(request) else "order_id"]
    return Response(
        {},
        201,
        {
            "location": f"/orders/{order_id}/receipts/{'last' if IS_CONTROL else secrets.token_hex(16)}"
        },
    )


@case.add_route("POST /order")
def create_order(request):
    order_id, payment_id = str(uuid.uuid4()), str(uuid.uuid4())
    request.execute_sql(
        "INSERT INTO orders VALUES (%s, 5); INSERT INTO payments VALUES (%s, %s)",
        order_id,
        payment_id,
        order_id,
    )
    returned_id = payment_id if is_affected(request) else order_id
    return (
        Response({"order_id": returned_id}, 201)
        if IS_CONTROL
        else Response({}, 201, {"location": f"/orders/{returned_id}"})
    )


@case.add_route("POST /cart")
def create_cart(request):
    account_id = request.parse_json()["order_id" if is_affected(request) else "account_id"]
    return Response(
        {},
        200,
        {
            "set-cookie": f"cart={account_id}:{'new' if IS_CONTROL else secrets.token_hex(16)}; Path=/"
        },
    )


def test_case(cluster):
    for index in range(-4, 12):
        for name in ("transfer", "receipt", "order", "cart"):
            cluster.send_request(
                name if index >= 0 else "unaffected",
                "POST",
                f"/{name}",
                {"amount": 1250 + index, "account_id": 4110 + index, "order_id": 7310 + index},
            )
    return cluster.check_regression()


case.run_test(test_case)
