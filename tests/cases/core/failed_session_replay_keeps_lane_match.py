"""LANE-3: a lane's match stands although the session replay that should check it has failed.

Trigger:  The candidate's quote is wrong on the snapshot's rows, so it alone differs in the
          concurrent replay. A lane has a later write of staff, and matches. By then no service can
          start, so the session replay fails. `--control` lets services start.
Expected: The quote is not a `match`.
Actual:   It is a `match`.
Cause:    `weigh_session_result` (crates/replay/src/partition/precedence.rs) withheld only a lane's
          mismatch if the session replay had no result.
"""

import sys
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, Case

# A service does not start while this file is beside its script.
START_FAILURE_FILE_NAME = "start_failure"
case = Case(
    settings={"replay.max_lanes": 1},
    schema="""
CREATE TABLE restaurants (id int PRIMARY KEY, is_busy bool);
INSERT INTO restaurants VALUES (1, true);
""",
    policy="""
[inbound."GET /menu"]
[inbound."GET /quote"]
keep = ["response.fee_cents"]
[table.restaurants]
keep = ["id", "is_busy"]
""",
)


@case.add_route("GET /menu")
def get_menu(request):
    return {}


@case.add_route("GET /quote")
def get_quote(request):
    is_busy = request.execute_sql("SELECT is_busy FROM restaurants")[0]["is_busy"]
    return {"fee_cents": 0 if is_busy and request.is_regressed else 250}


def test_case(cluster):
    cluster.start_run()
    cluster.execute_sql("UPDATE restaurants SET is_busy = false")
    # The verification of this match starts the lane.
    cluster.send_request("menu", "GET", "/menu")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        (cluster.directory / "service" / START_FAILURE_FILE_NAME).touch()
    cluster.send_request("quote", "GET", "/quote")
    outcomes = cluster.finish_run()["quote"]
    return (
        {"verdicts": 1, "matches": 0},
        {"verdicts": outcomes.total(), "matches": outcomes["match"]},
    )


if Path(__file__).with_name(START_FAILURE_FILE_NAME).exists():
    sys.exit(f"{START_FAILURE_FILE_NAME} exists")
case.run_test(test_case)
