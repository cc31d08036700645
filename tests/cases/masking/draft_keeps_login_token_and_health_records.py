"""REVIEW-37 (variants of USER-8 and USER-9): a draft keeps a bearer token, diagnoses and one-time
codes.

Trigger:  `POST /api/Users/login` gives `{"id": BEARER_TOKEN}`, as LoopBack does; `GET
          /account/health` gives `{"type": DIAGNOSIS}`; `POST /vouchers` gives `{"result": {"code":
          SIX_DIGITS}}`. The unedited draft is used.
Expected: these are tokenized, or `policy check` reports them.
Actual:   the draft keeps all three, `policy check` reports nothing, and every value is saved.
Cause:    `classify_route` (crates/masking/src/owners.rs) does not take `login`, `signin`, `auth` or
          `password-resets` for a credential, and drops `health` from every path that has no
          parameter and only neutral words. `find_safe_kind` (sensitivity.rs) takes the envelope
          `result` for the kind of a `code`.
Control:  the routes are `/api/sessions` and `/account/diagnoses`, and the envelope is `data`.
"""

import hashlib

from cluster import IS_CONTROL
from drafted_policy import check_captures, start_with_draft, write_har
from user_cluster import Case

ENVELOPE = "data" if IS_CONTROL else "result"
# For each resource: its route, the value for one user, and the body that has the value.
RESOURCES = {
    "token": (
        "POST /api/sessions" if IS_CONTROL else "POST /api/Users/login",
        lambda user_id: hashlib.sha256(b"%d" % user_id).hexdigest(),
        lambda value: {"id": value, "ttl": 1209600},
    ),
    "diagnosis": (
        "GET /account/diagnoses" if IS_CONTROL else "GET /account/health",
        lambda user_id: ["schizophrenia", "hepatitis", "leukemia"][user_id % 3],
        lambda value: {"type": value},
    ),
    "code": (
        "POST /vouchers",
        lambda user_id: str(483920 + 7919 * user_id),
        lambda value: {ENVELOPE: {"code": value}},
    ),
}
case = Case(policy="")


def add_resource(route, get_value, create_body):
    case.add_route(route)(lambda request: create_body(get_value(int(request.query["user_id"]))))


def list_requests(user_ids):
    return [
        (name, *f"{route}?user_id={user_id}".split())
        for name, (route, _, _) in RESOURCES.items()
        for user_id in user_ids
    ]


def test_case(cluster):
    write_har(cluster, [(method, target, None) for _, method, target in list_requests(range(20))])
    start_with_draft(cluster, "--har", "sample.har")
    for label, method, target in list_requests(range(30, 40)):
        cluster.send_request(label, method, target)
    check_captures(
        cluster,
        {
            name: [f'\\"{get_value(user_id)}\\"' for user_id in range(30, 40)]
            for name, (_, get_value, _) in RESOURCES.items()
        },
    )


for definition in RESOURCES.values():
    add_resource(*definition)
case.run_test(test_case, starts_shadow=False)
