"""REVIEW-38: a draft tokenizes every amount of a checkout session, so production's own version gets
no match.

Trigger:  `POST /checkout/sessions` multiplies `quantity` by `price_cents`. The unedited draft is
          used, and the candidate is production's version.
Expected: the amounts are kept and every request matches, as before the fix of USER-9.
Actual:   the draft tokenizes them as credentials, and no request is a match.
Cause:    `classify_route` (crates/masking/src/owners.rs) takes `sessions` for a credential whatever
          precedes it, and `is_safe_in_owner` (crates/audit/src/owners.rs) admits no amount there.
Control:  the route is `POST /checkout/orders`.
"""

from cluster import IS_CONTROL
from drafted_policy import start_with_draft, write_har
from user_cluster import Case, exit_with_result

PATH = "/checkout/orders" if IS_CONTROL else "/checkout/sessions"
BODIES = [{"quantity": 2 + index % 5, "price_cents": 450 + 25 * index} for index in range(20)]
case = Case(policy="")


@case.add_route(f"POST {PATH}")
def start_checkout(request):
    body = request.parse_json()
    return {"total_cents": body["quantity"] * body["price_cents"]}


def test_case(cluster):
    write_har(cluster, [("POST", PATH, body) for body in BODIES])
    start_with_draft(cluster, "--har", "sample.har")
    for body in BODIES:
        cluster.send_request("checkout", "POST", PATH, body)
    outcomes = dict(cluster.replay_traffic("v1")["checkout"])
    gate_status = cluster.run_process("report", "--check").returncode
    exit_with_result(({"match": len(BODIES)}, 0), (outcomes, gate_status))


case.run_test(test_case, starts_shadow=False)
