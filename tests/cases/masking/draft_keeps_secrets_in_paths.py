"""ROUTE-3: a draft names a path segment `NOUN_id` itself, and then keeps it because of that name.

Trigger: a path has a gift card's number, a phone number, a one-time code or a random hexadecimal
token after a plural noun, as in `GET /gift-cards/7012345678901234`.
Expected: the draft tokenizes the segment, as it does the same value in a query.
Actual: the draft has `keep = ["path.gift_card_id"]  # identifier`, `policy check` has no error or
warning, and every value is saved in clear.
Cause: `infer_templates` (crates/audit/src/suggest/templates.rs) calls any digits, and any 16 or more
hexadecimal characters, `{NOUN_id}`. `classify_field` trusts that name as if the service had chosen it.
--control: the values are query parameters with the names that the service has for them.
"""

import secrets

from cluster import IS_CONTROL
from drafted_policy import check_captures, start_with_draft, write_har
from user_cluster import Case

case = Case(policy="")
# For each label: the collection, the parameter's name in the service, and a generator of values.
ROUTES = {
    "gift_card": ("/gift-cards", "number", lambda: str(7 * 10**15 + secrets.randbelow(10**15))),
    "phone": ("/subscribers", "phone", lambda: str(447_900_000_000 + secrets.randbelow(10**8))),
    "code": ("/codes", "code", lambda: str(10**7 + secrets.randbelow(9 * 10**7))),
    "verification": ("/verifications", "token", lambda: secrets.token_hex(32)),
    "invitation": ("/invitations", "token", lambda: secrets.token_hex(32)),
}


def build_target(label, value):
    collection, parameter, _ = ROUTES[label]
    return f"{collection}?{parameter}={value}" if IS_CONTROL else f"{collection}/{value}"


for collection, _, _ in ROUTES.values():
    for suffix in ("", "/{value}"):
        case.add_route(f"GET {collection}{suffix}")(lambda request: {"status": "active"})


def test_case(cluster):
    labels = list(ROUTES)
    write_har(
        cluster, [("GET", build_target(label, ROUTES[label][2]()), None) for label in labels * 20]
    )
    start_with_draft(cluster, "--har", "sample.har")
    values = {label: [ROUTES[label][2]() for _ in range(10)] for label in labels}
    for label in labels:
        for value in values[label]:
            cluster.send_request(label, "GET", build_target(label, value))
    check_captures(cluster, values)


case.run_test(test_case, starts_shadow=False)
