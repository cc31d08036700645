"""RETEST-24: a draft takes optional fields whose names are outside the dictionary for the keys of a map.

Trigger:  Each request has one of seven payment methods as a field of `options`, and the service looks for that field.
Expected: Production's own version matches under the unedited draft.
Actual:   The draft has `tokenize_keys` for `options`, and each request is inconclusive.
Cause:    `list_data_keys` (crates/audit/src/suggest/keys.rs) cannot tell those names from user names.
Control:  The methods' names are dictionary words.
"""

from cluster import IS_CONTROL, Response
from drafted_policy import start_with_draft, write_har
from user_cluster import Case, exit_with_result

RARE_METHODS = ["payconiq", "twint", "konbini", "boleto", "multibanco", "przelewy", "bancontact"]
COMMON_METHODS = ["cash", "voucher", "invoice", "transfer", "wallet", "credit", "coupon"]
METHODS = COMMON_METHODS if IS_CONTROL else RARE_METHODS

case = Case(policy="")


@case.add_route("POST /payments")
def create_payment(request):
    [method] = request.parse_json()["options"]
    return {"status": "accepted"} if method in RARE_METHODS + COMMON_METHODS else Response({}, 422)


def test_case(cluster):
    requests = [("POST", "/payments", {"options": {name: {"mode": "test"}}}) for name in METHODS]
    write_har(cluster, requests * 6)
    start_with_draft(cluster, "--har", "sample.har")
    for request in requests * 2:
        assert cluster.send_request("payment", *request).status == 200
    exit_with_result({"match": len(requests) * 2}, dict(cluster.replay_traffic("v1")["payment"]))


case.run_test(test_case, starts_shadow=False)
