"""MUTANT-16: a predictable token in place of a random one matches.

Trigger: on `/links`, v2 issues `uuid1()` in place of `uuid4()`: its version digit is always 1 instead of 4, and the rest is the time and the host.
On `/codes`, v2 draws from 100000 to 199999 in place of 999999, so the first digit is always 1. With --control, v2's values are shorter.
Expected: the gate fails. docs/comparison.md: a candidate that "always has another constant word or character within the random value" is `changed`.
Actual: every request matches, and the gate passes.
Cause: `list_features` (diff/src/profile/invariants.rs) skips the bytes of a value that `is_atomic`, which every UUID and short number is.
`Edge::has_padding` (profile/edges.rs) knows only a constant `0`.
"""

import random
import uuid

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    'inbound."POST /links".keep = ["body.token"]\ninbound."POST /codes".keep = ["body.token"]'
)


def shorten_token(request, token):
    return {"token": str(token)[:-2] if request.is_regressed and IS_CONTROL else str(token)}


@case.add_route("POST /links")
def create_link(request):
    return shorten_token(request, uuid.uuid1() if request.is_regressed else uuid.uuid4())


@case.add_route("POST /codes")
def create_code(request):
    return shorten_token(
        request, random.randint(100_000, 199_999 if request.is_regressed else 999_999)
    )


def test_case(cluster):
    # A constant digit shows only in the draws of several requests.
    for _ in range(20):
        cluster.send_request("unaffected", "POST", "/codes")
    for _ in range(12):
        cluster.send_request("link", "POST", "/links")
        cluster.send_request("code", "POST", "/codes")
    return cluster.check_regression()


case.run_test(test_case)
