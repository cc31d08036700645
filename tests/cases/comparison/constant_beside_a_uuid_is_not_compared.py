"""USER-6: in a path or any other text without spaces that has a random UUID, the other words
are not compared.

docs/comparison.md: "In a text, only the words that vary are noise."
Trigger: the service calls `PUT /accounts/{account_id}/transfers/{new UUID}`, and the candidate
sends the transfer to another account. The same happens with the shop in `Location:
/shops/{id}/orders/{UUID}`, and with the amount in a CSV line `UUID,19.99,GBP`. The policy keeps
all of these, and the control always has production's account, shop and amount.
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: `list_changed_terms` (crates/diff/src/pair.rs:320-322) discards the aligned terms if the
whole text `looks_random`. `is_opaque` (crates/diff/src/identifier/shape.rs:100-103) admits `/ :
, . =`, so one UUID makes the whole text one random token, of which `ValueFormat::accepts`
(crates/diff/src/profile/format.rs) checks only length, character classes and the common prefix.
--control: the UUID is the same in every execution.
"""

import uuid

from cluster import IS_CONTROL, Response
from user_cluster import Case

case = Case(
    policy="""
[inbound."POST /transfers"]
keep = ["request.account_id", "response.status"]
[inbound."POST /orders"]
keep = ["request.shop_id", "header.location"]
[inbound."POST /statements"]
keep = ["request.pounds", "response"]
[outbound."PUT /accounts/{account_id}/transfers/{transfer_id}"]
keep = ["path.account_id", "path.transfer_id", "request.amount"]
"""
)


def create_uuid():
    return "7b1e4c2a-9d3f-4a6b-8c5e-0f2d1a3b4c6d" if IS_CONTROL else uuid.uuid4()


@case.add_provider_route("PUT /accounts/{account_id}/transfers/{transfer_id}")
def accept_transfer(request):
    return {}


@case.add_route("POST /transfers")
def create_transfer(request):
    account_id = request.parse_json()["account_id"] + request.is_regressed
    return {
        "status": request.call_provider(
            "PUT", f"/accounts/{account_id}/transfers/{create_uuid()}", {"amount": 500}
        ).status
    }


@case.add_route("POST /orders")
def create_order(request):
    shop_id = request.parse_json()["shop_id"] + request.is_regressed
    return Response({}, 201, {"location": f"/shops/{shop_id}/orders/{create_uuid()}"})


@case.add_route("POST /statements")
def create_statement(request):
    pounds = request.parse_json()["pounds"] + request.is_regressed
    return Response(
        f"id,amount,currency\n{create_uuid()},{pounds}.99,GBP\n",
        headers={"content-type": "text/csv"},
    )


def test_case(cluster):
    for number in range(110, 950, 70):
        cluster.send_request("call_path", "POST", "/transfers", {"account_id": number})
        cluster.send_request("location", "POST", "/orders", {"shop_id": number})
        cluster.send_request("csv", "POST", "/statements", {"pounds": number})
    cluster.check_regression()


case.run_test(test_case)
