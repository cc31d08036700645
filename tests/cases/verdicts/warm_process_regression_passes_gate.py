"""M7: a candidate that is wrong from its process's 31st request on passes the gate.

Trigger:  40 requests, each in a session of its own. `--control` sends them in one session, whose
          replay reaches the 31st request.
Expected: At most 30 requests match, and the gate fails.
Actual:   All 40 requests are matches, and the gate passes.
Cause:    The 10 suspects match when new processes execute them. That is only counted for the sign
          test of concurrency regressions, which takes 24 requests.
"""

import itertools

from node_cluster import IS_CONTROL_RUN, Case

CORRECT_REQUEST_COUNT = 30
case = Case(policy='[inbound."GET /quote"]\nkeep = ["response.fee_cents"]')
request_counter = itertools.count(1)


@case.add_route("GET /quote")
def get_quote(request):
    is_wrong = request.is_regressed and next(request_counter) > CORRECT_REQUEST_COUNT
    return {"fee_cents": 0 if is_wrong else 250}


def test_case(cluster):
    cluster.start_run()
    for _ in range(40):
        cluster.send_request("quote", "GET", "/quote", session="user" if IS_CONTROL_RUN else None)
    false_match_count = max(0, cluster.finish_run()["quote"]["match"] - CORRECT_REQUEST_COUNT)
    return (
        {"false_matches": 0, "gate": 1},
        {"false_matches": false_match_count, "gate": cluster.check_gate()},
    )


case.run_test(test_case)
