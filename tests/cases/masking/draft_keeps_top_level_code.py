"""USER-8: `policy suggest` keeps a top-level `code` of any response, such as a gift card's or a
one-time password.

Trigger: a response is `{"code": "GC-1F3A-..."}` or `{"code": "483920"}`, and the sample has at
most 32 of them.
Expected: the draft tokenizes `response.code`, as it does `response.data.code`, or `policy
check` objects.
Actual: the draft keeps it as "named like an enum", `policy check` reports no error or warning,
and every code is saved in clear.
Cause: `find_safe_kind` (crates/masking/src/sensitivity.rs:154-165) takes the last parent key as
the code's owner. For a top-level field that is the selector's root `response`, which is in
`CODE_OWNERS` (sensitivity.rs:49).
--control: the same values are under `data`.
"""

import secrets

from cluster import IS_CONTROL
from drafted_policy import check_captures, start_with_draft, write_har
from user_cluster import Case

case = Case(policy="")
ROUTES = {"gift_card": "/gift-cards", "pairing_code": "/pairings"}


def build_body(code):
    return {"data": {"code": code}} if IS_CONTROL else {"code": code}


@case.add_route("POST /gift-cards")
def create_gift_card(request):
    return build_body("GC-" + "-".join(secrets.token_hex(2).upper() for _ in range(3)))


@case.add_route("POST /pairings")
def create_pairing(request):
    return build_body(str(10_000_000 + secrets.randbelow(90_000_000)))


def test_case(cluster):
    write_har(cluster, [("POST", target, {}) for target in ROUTES.values()] * 20)
    start_with_draft(cluster, "--har", "sample.har")
    codes = {label: [] for label in ROUTES}
    for label, target in list(ROUTES.items()) * 10:
        body = cluster.send_request(label, "POST", target, {}).parse_json()
        codes[label].append(body.get("data", body)["code"])
    check_captures(cluster, codes)


case.run_test(test_case, starts_shadow=False)
