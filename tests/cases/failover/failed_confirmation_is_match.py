"""LANE-3: a difference must not become a match because its confirmation has failed.

Trigger:  Staff mark a restaurant as busy, for which the candidate's quote is wrong. By then no service
          can start, so no further process can confirm that. Later they start again. `--control` lets
          services start throughout.
Expected: The quote has one verdict, which is a `mismatch`.
"""

import sys
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, Case, wait_until

# A service does not start while this file is beside its script.
START_FAILURE_FILE_NAME = "start_failure"
case = Case(
    schema="""
CREATE TABLE restaurants (id int PRIMARY KEY, is_busy bool);
INSERT INTO restaurants VALUES (1, false);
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
    cluster.execute_sql("UPDATE restaurants SET is_busy = true")
    cluster.send_request("menu", "GET", "/menu")
    cluster.wait_for_verdicts()
    failure_path = cluster.directory / "service" / START_FAILURE_FILE_NAME
    if not IS_CONTROL_RUN:
        failure_path.touch()
    cluster.send_request("quote", "GET", "/quote")
    if not IS_CONTROL_RUN:
        wait_until(
            lambda: "cannot start the" in cluster.read_node_output("worker", "worker-1"),
            "a failed start",
        )
        failure_path.unlink()
    return {"mismatch": 1}, dict(cluster.finish_run()["quote"])


if Path(__file__).with_name(START_FAILURE_FILE_NAME).exists():
    sys.exit(f"{START_FAILURE_FILE_NAME} exists")
case.run_test(test_case)
