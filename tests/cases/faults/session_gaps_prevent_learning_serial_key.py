"""RECOVERY-1: after dropped copies, a route with a serial key stays inconclusive for sessions without any gap.

Trigger:  There is no change log. The agent is paused, so 12 sessions lose a copy. They then make the first requests
          of `POST /carts`, which returns a serial key. New sessions follow. The candidate is production's version.
Expected: Each request of the new sessions matches.
Actual:   All are `state`. The key is measured only after exactly 0, 8, 128 and 2,048 failures, and a request with
          a gap counts as a failure without making the measurement.
Control:  The agent is not paused.
"""

import signal
import time

from node_cluster import IS_CONTROL_RUN, Case

SESSIONS = range(71000, 71012)
# It exceeds `storage.closing_lag` plus `storage.max_closing_delay`.
PAUSE_SECONDS = 10

case = Case(
    schema="CREATE TABLE carts (id serial PRIMARY KEY);",
    policy="""
inbound."POST /carts".keep = ["response.id"]
inbound."POST /logins" = {}
table.carts.keep = ["id"]
""",
    settings={"replay.candidate": '"v1"', "storage.max_closing_delay": '"2s"'},
    snapshot_method="copy",
)


@case.add_route("POST /logins")
def log_in(request):
    return {}


@case.add_route("POST /carts")
def create_cart(request):
    return request.execute_sql("INSERT INTO carts DEFAULT VALUES RETURNING id")[0]


def test_case(cluster):
    cluster.start_run()
    agent = cluster.nodes["agent", "gateway-1"]
    if not IS_CONTROL_RUN:
        agent.send_signal(signal.SIGSTOP)
    for session in SESSIONS:
        cluster.send_request("login", "POST", "/logins", {}, session=session)
    time.sleep(PAUSE_SECONDS)
    agent.send_signal(signal.SIGCONT)
    time.sleep(3)
    for session in SESSIONS:
        cluster.send_request("after_gap", "POST", "/carts", {}, session=session)
    time.sleep(5)
    for session in SESSIONS:
        cluster.send_request("new", "POST", "/carts", {}, session=session + 1000)
    return {"match": len(SESSIONS)}, dict(cluster.finish_run()["new"])


case.run_test(test_case)
