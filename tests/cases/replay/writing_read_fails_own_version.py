"""PATCH-5: production's own version fails the gate if a GET that writes is replayed as history.

Trigger: `GET /menu` inserts a page view with a random key. The worker is killed and restarted, so
it executes each session's earlier requests again. With --control, it keeps running.
With --before-run, there is no fault: the sessions begin between the snapshot and the run's start.
"""

import secrets
import sys
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."GET /menu"]
[inbound."GET /status"]
[table.page_views]
keep = ["id", "trace"]
""",
    schema="CREATE TABLE page_views (id serial PRIMARY KEY, trace text);",
    settings={"replay.candidate": '"v1"', "compare.gate.optional_routes": '["GET /menu"]'},
)


@case.add_route("GET /menu")
def get_menu(request):
    request.execute_sql("INSERT INTO page_views (trace) VALUES (%s)", secrets.token_hex(8))
    return {}


@case.add_route("GET /status")
def get_status(request):
    return {}


def test_case(cluster):
    is_before_run = "--before-run" in sys.argv
    if not is_before_run:
        cluster.start_run()
    for session in range(1, 21):
        cluster.send_request("menu", "GET", "/menu", session=session)
    if is_before_run:
        time.sleep(4)
        cluster.start_run("--from", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
    else:
        cluster.wait_for_verdicts()
        if not IS_CONTROL_RUN:
            cluster.stop_node("worker", "worker-1")
            cluster.start_node("worker", "worker-1")
    for session in range(1, 21):
        cluster.send_request("status", "GET", "/status", session=session)
        if "--mixed" in sys.argv:
            cluster.send_request("menu", "GET", "/menu", session=session)
        time.sleep(0.1)
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
