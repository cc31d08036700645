"""RECORD-15: one pause of a shadow database fails the gate with a concurrency regression.

Trigger:  Candidate and control are the same program. The candidate's shadow database is paused
(SIGSTOP) once, for 5 s
          longer than the default `request_timeout`, while 32 sessions each send one read.
          `--control` pauses nothing.
Expected: The requests are only suspects. They match, and the gate passes.
Actual:   They match, but the route has a "concurrency regression" and `report --check` exits
with 1. No rule or waiver
          can accept that, so the run has to be repeated.
"""

import signal
import time

from node_cluster import IS_CONTROL_RUN, Case, send_signal

PAUSE_SECONDS = 38
case = Case(
    schema="CREATE TABLE dishes (id int PRIMARY KEY, price_cents int); INSERT INTO dishes SELECT generate_series(1, 50), 850;",
    policy="""
[inbound."GET /dishes/{dish_id}"]
keep = ["path.dish_id", "response.price_cents"]
[table.dishes]
keep = ["id", "price_cents"]
""",
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("GET /dishes/{dish_id}")
def get_dish(request):
    return dict(
        request.execute_sql(
            "SELECT price_cents FROM dishes WHERE id = %s", request.path_parameters["dish_id"]
        )[0]
    )


def test_case(cluster):
    cluster.start_run()
    process_ids = [
        process.process_id
        for process in cluster.list_sandbox_processes()
        if process.version == "v2"
        and "postgres" in process.command.split()[0]
        and not IS_CONTROL_RUN
    ]
    send_signal(process_ids, signal.SIGSTOP)
    for index in range(32):
        cluster.send_request("read", "GET", f"/dishes/{index + 1}")
    time.sleep(PAUSE_SECONDS if process_ids else 0)
    send_signal(process_ids, signal.SIGCONT)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "32 matches, gate exit status 0",
        f"{outcomes['read']['match']} matches, gate exit status {gate_status}",
    )


case.run_test(test_case)
