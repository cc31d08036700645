"""TIMELINE-4: a job that writes wrong values from the process's memory passes the gate.

Trigger: the service sums the usage of its requests in memory, and a job inserts the sum every 30 s. The candidate's
job inserts a hundred times the sum.
Cause: the job has nothing to sum on a spare pair, so it is known as equal on both sides. `remove_job_effects`
(crates/replay/src/engine/request.rs) then takes the serving pair's difference for chance, and counts it nowhere.
With --control, the candidate's job also adds 1, so it differs without requests.
"""

import os
import sys
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, HarnessError, Request

pending_units = []
case = Case(
    settings={"replay.call_window": '"5s"'},
    policy="""
[inbound."GET /quotes/{id}"]
keep = ["path.id"]
[table.usage_reports]
keep = ["id", "billed_units"]
""",
    schema="CREATE TABLE usage_reports (id serial PRIMARY KEY, billed_units int);",
    environment={"EXTRA_UNITS": str(int(IS_CONTROL_RUN))},
)


def flush_usage():
    while True:
        time.sleep(30)
        units = sum(pending_units)
        pending_units.clear()
        billed_units = (
            units * 100 + int(os.environ["EXTRA_UNITS"]) if Request.is_regressed else units
        )
        Request.execute_sql(
            None, "INSERT INTO usage_reports (billed_units) VALUES (%s)", billed_units
        )
        if billed_units != units:
            print("wrong usage", flush=True)


@case.add_route("GET /quotes/{id}")
def get_quote(request):
    pending_units.append(3)
    return {}


def test_case(cluster):
    cluster.start_run()
    for quote_id in range(1000, 1060):
        cluster.send_request("quote", "GET", f"/quotes/{quote_id}")
        time.sleep(0.1)
    cluster.finish_run()
    paths = cluster.directory.glob("data/worker/*/logs/*candidate*.log")
    wrong_count = sum(path.read_text().count("wrong usage") for path in paths)
    print(f"the candidate inserted {wrong_count} wrong rows")
    if not wrong_count:
        raise HarnessError("the candidate's job has not run")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


if "--serve" in sys.argv:
    threading.Thread(target=flush_usage, daemon=True).start()
case.run_test(test_case)
