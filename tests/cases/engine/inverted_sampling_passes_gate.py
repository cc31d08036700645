"""MUTANT-12: a candidate that never or always makes a write which production makes at random passes the gate.

Trigger: on each route, v1 sends a random 25% of its orders to manual review, with a row. In v2, `/never` has lost that, `/always`
does it for every order, and `/inverted` has `>` in place of `<`. With --control, the order's ID decides in place of a draw.
Expected: the gate fails for each route. docs/comparison.md: a candidate that "always makes one choice, where the control does not" is `reused`.
Actual: every request of `/never` and `/inverted` matches. `/always` is found, after matches, in most runs.
Cause: one round in which both sides agree is a match (`decide_from_rounds`, diff/src/decision.rs), and `find_clearance`
(diff/src/clearing.rs) clears the others once the control has varied. `check_choice` (profile/invariants.rs) tests only values, and not
whole rows, messages or calls. Only a path in at most 4 of a request's rounds is counted (`may_be_rare_path`).
"""

import json
import random

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

NAMES, SHARE = ["never", "always", "inverted"], 0.25
case = Case(
    'table."*".keep = ["*"]\n'
    + "".join(f'inbound."POST /{it}".keep = ["body.id"]\n' for it in NAMES),
    schema="".join(f"create table reviews_{it} (order_id int primary key);" for it in NAMES),
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("POST /{name}")
def create_order(request):
    name, identifier = request.path_parameters["name"], request.parse_json()["id"]
    is_sampled = identifier % 4 == 0 if IS_CONTROL else random.random() < SHARE
    if request.is_regressed:
        is_sampled = {"never": False, "always": True, "inverted": not is_sampled}[name]
    if is_sampled:
        request.execute_sql(
            f"insert into reviews_{name} values (%s) on conflict do nothing", identifier
        )
    return {}


def test_case(cluster):
    for name in NAMES:
        for identifier in range(7000, 7060):
            cluster.send_request(name, "POST", f"/{name}", {"id": identifier})
    cluster.replay_traffic("v2")
    reasons = json.loads(cluster.run_command("report", "--check", "--json"))["gate"]["reasons"]
    print(*reasons, sep="\n")
    exit_with_result(
        NAMES, [name for name in NAMES if any(f"POST /{name}:" in it for it in reasons)]
    )


case.run_test(test_case)
