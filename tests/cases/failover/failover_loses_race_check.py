"""RACE-2: a failover loses the pending race checks, so a candidate with a lost update passes the gate.

Trigger: the candidate increments a counter with a read and a write. No spare pair can start until every request has its
verdict, so the checks are still pending when the worker is killed. No request follows.
Expected: the partition's next owner makes the checks, and the gate fails.
With --control, the worker is not killed.
"""

import sys
import time
from pathlib import Path

from node_cluster import IS_CONTROL_RUN, Case

BLOCKER_NAME = "blocks_start"
case = Case(
    policy="""
[inbound."POST /votes"]
[table.polls]
keep = ["id", "vote_count"]
""",
    schema="CREATE TABLE polls (id int PRIMARY KEY, vote_count int); INSERT INTO polls VALUES (1, 0);",
)


@case.add_route("POST /votes")
def add_vote(request):
    if request.is_regressed:
        [poll] = request.execute_sql("SELECT vote_count FROM polls")
        request.execute_sql("UPDATE polls SET vote_count = %s", poll["vote_count"] + 1)
    else:
        request.execute_sql("UPDATE polls SET vote_count = vote_count + 1")
    return {}


def test_case(cluster):
    cluster.start_run()
    blocker_path = cluster.directory / "service" / BLOCKER_NAME
    blocker_path.touch()
    for _ in range(12):
        cluster.send_request("vote", "POST", "/votes", {})
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
    blocker_path.unlink()
    if not IS_CONTROL_RUN:
        cluster.start_node("worker", "worker-1")
    cluster.finish_run()
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


while "--serve" in sys.argv and Path(__file__).with_name(BLOCKER_NAME).exists():
    time.sleep(0.1)
case.run_test(test_case)
