"""VERDICT-6: accepting a version header hides a data race from the gate.

Trigger: every response of the candidate has another `X-Version`, which an `accept` rule covers.
The candidate also keeps the amount in a global variable, so concurrent customers get each
other's.
Expected: a concurrency regression, and `report --check` exits with 1, as it does without the
header.
Actual: no request is counted as unreproduced, and `report --check` exits with 0. The same
happens with --accept-later, which adds a rule with `kind` after the run.
--control: the candidate has production's header.
"""

import concurrent.futures
import sys
import time

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

IS_ACCEPTED_LATER = "--accept-later" in sys.argv
RULE = 'action = "accept", field = "headers.x-version", reason = "New release"'
case = Case(
    settings={
        "replay.candidate": '"v2"',
        **({} if IS_ACCEPTED_LATER else {"compare.rule": f"[{{ {RULE} }}]"}),
    },
    schema="CREATE TABLE orders (id int PRIMARY KEY);",
    policy="""
[inbound."POST /quote"]
keep = ["body.amount", "header.x-version"]
[table.orders]
keep = ["id"]
""",
)
SHARED_STATE = {}


@case.add_route("POST /quote")
def create_quote(request):
    state = SHARED_STATE if request.is_regressed else {}
    state["amount"] = request.parse_json()["amount"]
    time.sleep(0.03)
    return Response(
        {"amount": state["amount"]},
        200,
        {"x-version": "2" if request.is_regressed and not IS_CONTROL else "1"},
    )


def test_case(cluster):
    def send_quote(index):
        cluster.send_request(
            "quote", "POST", "/quote", {"amount": 1250 + index}, session=f"guest{index}"
        )

    with concurrent.futures.ThreadPoolExecutor(10) as pool:
        list(pool.map(send_quote, range(60)))
    cluster.replay_traffic("v2")
    if IS_ACCEPTED_LATER:
        with (cluster.directory / "shadowtee.toml").open("a") as config_file:
            config_file.write(f'compare.rule = [{{ {RULE}, kind = "changed" }}]\n')
    gate_status = cluster.check_gate()
    route = cluster.report["routes"][0]
    return route["has_concurrency_regression"] and gate_status == 1, (
        "expected: a concurrency regression, report --check exits 1; "
        f"actual: {route['unreproduced']['candidate']} of 60 requests are unreproduced, report --check exits {gate_status}"
    )


case.run_test(test_case)
