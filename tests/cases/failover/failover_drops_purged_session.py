"""L3: a failover drops a session whose earlier requests retention has purged.

Trigger: a session counts its visits in a row. Retention, which is 20 s here, purges its first requests. The worker
restarts, and the session continues. Its requests were dropped as `overlay_lost`.
With --control, the worker keeps running.
"""

import json
import signal
import time

from node_cluster import IS_CONTROL_RUN, Case, wait_until

case = Case(
    policy="""
[inbound."POST /visits"]
keep = ["response.visit_count"]
[table.visits]
keep = ["id", "visit_count"]
""",
    schema="CREATE TABLE visits (id int PRIMARY KEY, visit_count int); INSERT INTO visits VALUES (1, 0);",
    settings={"storage.retention_age": '"20s"'},
)


@case.add_route("POST /visits")
def count_visit(request):
    statement = "UPDATE visits SET visit_count = visit_count + 1 RETURNING visit_count"
    return dict(request.execute_sql(statement)[0])


def test_case(cluster):
    def send_visit(label):
        cluster.send_request(label, "POST", "/visits", {}, session="visitor")

    def has_purged_first_visit():
        send_visit("earlier")
        shard = json.loads(cluster.run_command("status", "--json"))["shards"][0]
        return shard["purged_through"] > first_visit_time

    cluster.start_run()
    send_visit("earlier")
    first_visit_time = time.time_ns()
    wait_until(has_purged_first_visit, "a purge of the first visit", interval_seconds=1)
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
        cluster.start_node("worker", "worker-1")
        cluster.wait_until_replaying()
    for _ in range(5):
        send_visit("later")
    return {"match": 5}, dict(cluster.finish_run()["later"])


case.run_test(test_case)
