"""LEAK-5: a call gets the recorded answer of another account, if the two calls differ only in a
header.

Trigger: a request calls `GET /v1/balance` twice, with `Stripe-Account` of the restaurant and
then of the courier. On `/swapped` the candidate has a regression: it looks up each party's
balance with the other's account. On `/reordered` it is correct, but makes the two calls in the
other order.
Expected: among recordings with equal target and body "the one that shares the most headers"
wins (docs/sandbox.md, Matching), so `/swapped` is a mismatch and `/reordered` a `match`. That
holds if the account is also in the query (--control).
Actual: the reverse. Every `/swapped` request is a `match`, and every `/reordered` request a
mismatch.
Cause: the fast path of `find_unused_index` (crates/replay/src/instance/recorder.rs:86-91) takes
the next unused recording if `has_same_content` (line 128) holds, which compares target, method,
authority and body but no header. `find_recording`, which does compare headers, is never
reached. The comparison then pairs the calls in any order, and finds no difference in them."""

import os

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

REQUEST_COUNT = 12
case = Case(
    environment={"HAS_QUERY": str(int(has_control_flag()))},
    policy="""
[shared]
keep = ["header.stripe-account", "query.account", "body.restaurant", "body.courier", "body.balance"]
[inbound."POST /swapped"]
[inbound."POST /reordered"]
[outbound."GET /v1/balance"]
""",
)


@case.add_provider_route("GET /v1/balance")
def get_balance(request):
    return Response({"balance": 7 * int(request.headers["stripe-account"].removeprefix("acct_"))})


def fetch_balance(request, role):
    account = request.parse_json()[role]
    query = f"?account={account}" if os.environ["HAS_QUERY"] == "1" else ""
    return request.call_provider(
        "GET", f"/v1/balance{query}", headers={"stripe-account": account}
    ).parse_json()["balance"]


@case.add_route("POST /swapped")
def plan_swapped_payout(request):
    roles = ("courier", "restaurant") if request.is_regressed else ("restaurant", "courier")
    return Response(
        {
            "restaurant": fetch_balance(request, roles[0]),
            "courier": fetch_balance(request, roles[1]),
        }
    )


@case.add_route("POST /reordered")
def plan_reordered_payout(request):
    roles = ("courier", "restaurant") if request.is_regressed else ("restaurant", "courier")
    return Response({role: fetch_balance(request, role) for role in roles})


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        for label in ("swapped", "reordered"):
            cluster.send_request(
                label,
                "POST",
                f"/{label}",
                {"restaurant": f"acct_{1000 + index}", "courier": f"acct_{5000 + index}"},
            )
    outcomes = {label: dict(counter) for label, counter in cluster.replay_traffic("v2").items()}
    expected = {"swapped": {"mismatch": REQUEST_COUNT}, "reordered": {"match": REQUEST_COUNT}}
    raise Result(outcomes == expected, expected, outcomes)


case.run_test(test_case)
