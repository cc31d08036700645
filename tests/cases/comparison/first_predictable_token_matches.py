"""MUTANT-16: the first codes with a constant first digit can match.

Trigger: on `/links`, v2 issues `uuid1()` in place of `uuid4()`. On `/codes`, v2 draws from 100000 to 199999 in place of 999999.
With --control, v2's values are shorter.
Expected: none of 100 requests of each route matches, and the gate fails.
Actual: the gate fails, but the first codes can match, before there are enough draws.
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
    for _ in range(100):
        cluster.send_request("link", "POST", "/links")
        cluster.send_request("code", "POST", "/codes")
    return cluster.check_regression()


case.run_test(test_case)
