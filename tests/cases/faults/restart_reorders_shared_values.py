"""PROMISE-5: after a worker's restart, an older value of one shard replaces a newer one of another.

Trigger:  The candidate's migration adds `kitchens.delay_seconds`, which the candidate writes with
          `delay_minutes`, and reads in its place. That is correct. The cluster has two shards, and one
          session polls throughout. Two sessions write each kitchen in turn. The worker gets SIGTERM more than
          15 s later, and starts again. New sessions read the kitchens. It is a race, which is tried 3 times.
Expected: Each read gives the second value, and matches.
Actual:   The candidate reads the first value of some kitchens from then on. Those reads are mismatches.
Cause:    A new engine reads each shard's commits in pages, and `import_differences` (crates/replay/src/engine/
          difference_feed.rs) applies those that have arrived, although a busier shard's pages are behind.
          `Date::find_position` (engine/differences.rs) gives all dates before the retained history one
          position, so the difference that arrives last wins. Unlike in FAULT-6, both have a commit.
Control:  The worker keeps running.
"""

import json
import signal
import threading
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE kitchens ADD delay_seconds int DEFAULT 300")
"""
KITCHEN_IDS = range(71000, 71024)
RESTART_COUNT = 3
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, delay_minutes int DEFAULT 5);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.minutes"]
inbound."GET /kitchens/{id}".keep = ["path.id"]
inbound."PUT /kitchens/{id}".keep = ["path.id"]
table.kitchens.keep = ["id", "delay_minutes"]
""",
    settings={
        "cluster.shard_count": 2,
        "replay.request_timeout": '"10s"',
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*delay_seconds", reason = "Added" }]',
    },
)


@case.add_route("PUT /kitchens/{id}")
def set_delay(request):
    minutes = int(request.parse_json()["minutes"])
    seconds = f", delay_seconds = {minutes * 60}" if request.is_regressed else ""
    statement = f"UPDATE kitchens SET delay_minutes = {minutes}{seconds} WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    return {}


@case.add_route("GET /kitchens/{id}")
def get_delay(request):
    column = "delay_seconds / 60" if request.is_regressed else "delay_minutes"
    statement = f"SELECT {column} AS minutes FROM kitchens WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def poll_kitchen(cluster, stop, session):
    while not stop.wait(0.1):
        cluster.send_request("poll", "GET", "/kitchens/71099", session=session)


def test_case(cluster):
    cluster.start_run()
    stop = threading.Event()
    threading.Thread(target=poll_kitchen, args=(cluster, stop, "poller"), daemon=True).start()
    time.sleep(30)
    for minutes in (10, 25):
        for kitchen_id in KITCHEN_IDS:
            body, session = {"minutes": minutes}, f"owner{minutes}of{kitchen_id}"
            cluster.send_request("write", "PUT", f"/kitchens/{kitchen_id}", body, session=session)
    time.sleep(20)
    cluster.wait_for_verdicts()
    threading.Thread(target=poll_kitchen, args=(cluster, stop, None), daemon=True).start()
    for _ in range(RESTART_COUNT):
        if not IS_CONTROL_RUN:
            cluster.stop_node("worker", "worker-1", signal.SIGTERM)
            cluster.start_node("worker", "worker-1")
        cluster.wait_for_verdicts()
        for kitchen_id in KITCHEN_IDS:
            cluster.send_request("read", "GET", f"/kitchens/{kitchen_id}")
        cluster.wait_for_verdicts()
        if outcomes := set(cluster.count_outcomes()["read"]) - {"match"}:
            break
    stop.set()
    return set(), outcomes


case.run_test(test_case)
