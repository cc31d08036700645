"""MUTANT-10: production's own version is a mismatch where it inserts a row for a random half of its requests.

Trigger: each of 150 routes inserts a row for a random 50% of its requests, as for an experiment. The candidate is the
control. With --control, the request's ID decides.
Expected: no request is a mismatch. decision.rs puts that chance at 1 in 65,000.
Actual: some routes have a mismatch. Its rounds alternate between `insert extra` and `insert missing`.
Cause: `is_persistent` in `find_regressions` (diff/src/decision.rs) uses `Deviation::is_at`, which ignores the kind. So
a round in which only the candidate inserts confirms one in which only the control does, and eight rounds agree with a
chance of 1 in 256, although they show that both sides take both paths.
"""

import itertools
import random

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

NAMES = ["".join(it) for it in itertools.product("abcde", "abcde", "abcdef")]
case = Case(
    'table."*".keep = ["*"]\n'
    + "".join(f'inbound."POST /{it}".keep = ["body.id"]\n' for it in NAMES),
    schema="".join(
        f"create table reviews_{it} (id serial primary key, order_id int);" for it in NAMES
    ),
)


@case.add_route("POST /{name}")
def create_order(request):
    identifier, name = request.parse_json()["id"], request.path_parameters["name"]
    if identifier % 2 if IS_CONTROL else random.random() < 0.5:
        request.execute_sql(f"insert into reviews_{name} (order_id) values (%s)", identifier)
    return {}


def test_case(cluster):
    for identifier, name in enumerate(NAMES * 3, 7000):
        cluster.send_request("order", "POST", f"/{name}", {"id": identifier})
    outcomes = cluster.replay_traffic("v1")["order"]
    print(
        [(it["route"], it["differences"]) for it in cluster.verdicts if it["verdict"] == "mismatch"]
    )
    # Eight equal draws in a row leave a request without the state of production.
    exit_with_result(
        {"mismatch_count": 0, "has_few_missing_states": True},
        {"mismatch_count": outcomes["mismatch"], "has_few_missing_states": outcomes["state"] < 10},
    )


case.run_test(test_case)
