"""VERDICT-15: a retry that loses its headers is a match.

Trigger: the provider answers the first attempt of a payout with 503, and the service retries
with the same idempotency key. The candidate's retry lacks `Authorization` and `Stripe-Account`,
the header that names the account. The retry is the attempt that the provider executes.
Expected: mismatch in the call's headers.
Actual: every request is a match, and `report --check` exits with 0.
Cause: crates/diff/src/channel/calls.rs:131-145. `fold_retries` identifies a retry by method,
target, body and key, and keeps only the first attempt's tree, so the headers of every later
attempt are never compared.

--control leaves the headers out of the first attempt instead.
"""

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    policy="""
[shared]
keep = ["request.order_id", "header.idempotency-key", "header.stripe-account"]
[inbound."POST /settle"]
[outbound."POST /payouts"]
""",
)
SEEN_KEYS = set()


@case.add_provider_route("POST /payouts")
def create_payout(request):
    is_retry = request.headers["idempotency-key"] in SEEN_KEYS
    SEEN_KEYS.add(request.headers["idempotency-key"])
    return Response({}, 200 if is_retry else 503)


@case.add_route("POST /settle")
def settle_order(request):
    body = request.parse_json()
    key_header = {"idempotency-key": f"order-{body['order_id']}"}
    for attempt_index in range(2):
        has_headers = not request.is_regressed or attempt_index == int(IS_CONTROL)
        headers = (
            {"authorization": "Bearer invented", "stripe-account": "acct_4100"}
            if has_headers
            else {}
        )
        if request.call_provider("POST", "/payouts", body, {**key_header, **headers}).status == 200:
            return {}
    return Response({}, 502)


def test_case(cluster):
    for order_id in range(7300, 7312):
        cluster.send_request("settle", "POST", "/settle", {"order_id": order_id})
    return cluster.check_regression()


case.run_test(test_case)
