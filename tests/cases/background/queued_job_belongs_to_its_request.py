"""A declared worker's job is compared as part of the request that queued it, and of no other.

Trigger: the queue is a table, so a request's state also has the pending jobs of other requests. v2's
worker awards too many points for a large order. Each request but the first follows a pending one.
Expected: v1 has only matches and passes the gate. v2 has a mismatch for each large order alone.
"""

import json
import subprocess

from cluster import SYSTEM_PYTHON
from user_cluster import Case, exit_with_result

WORKER = """
import os, sys, time, psycopg2
connection = psycopg2.connect(os.environ["DATABASE_URL"])
bonus = int(os.environ.get("SERVICE_VERSION") == "v2")
print("polling", flush=True)
while True:
    with connection, connection.cursor() as cursor:
        cursor.execute("DELETE FROM jobs WHERE id = (SELECT min(id) FROM jobs) RETURNING id, total")
        for id, total in (jobs := cursor.fetchall()):
            points = total + (bonus if total > 100 else 0)
            cursor.execute("INSERT INTO awards VALUES (%s, %s)", [id, points])
    if not jobs:
        if "--once" in sys.argv:
            break
        time.sleep(0.5)
"""
WORKER_COMMAND = [SYSTEM_PYTHON, "-c", WORKER]
ROUND_COUNT = 10
worker = f'{{ command = {json.dumps(WORKER_COMMAND)}, readiness_output = "polling" }}'
case = Case(
    """
[inbound."POST /orders"]
keep = ["request.id", "request.total"]
[inbound."GET /menu"]
[table."*"]
keep = ["id", "total", "points"]
""",
    schema="""
CREATE TABLE jobs (id int PRIMARY KEY, total int);
CREATE TABLE awards (id int PRIMARY KEY, points int);
""",
    settings={
        "database.snapshot.method": '"follow"',
        "service.v1.process.worker": worker,
        "service.v2.extends": '"v1"',
    },
)


@case.add_route("POST /orders")
def create_order(request):
    order = request.parse_json()
    request.execute_sql("INSERT INTO jobs VALUES (%s, %s)", order["id"], order["total"])
    return {}


@case.add_route("GET /menu")
def get_menu(_request):
    return {}


def test_case(cluster):
    for first_id in range(1000, 1000 + 3 * ROUND_COUNT, 3):
        for id, (label, total) in enumerate(
            [("large", 200), ("small", 20), ("large", 300)], first_id
        ):
            cluster.send_request(label, "POST", "/orders", {"id": id, "total": total})
        cluster.send_request("menu", "GET", "/menu")
        environment = {"DATABASE_URL": cluster.database_url}
        subprocess.run([*WORKER_COMMAND, "--once"], env=environment, check=True)
    actual = [
        (
            {label: dict(it) for label, it in cluster.replay_traffic(version).items()},
            cluster.run_gate(),
        )
        for version in ("v1", "v2")
    ]
    others = {"small": {"match": ROUND_COUNT}, "menu": {"match": ROUND_COUNT}}
    expected = [
        ({"large": {verdict: 2 * ROUND_COUNT}, **others}, gate_status)
        for verdict, gate_status in [("match", 0), ("mismatch", 1)]
    ]
    exit_with_result(expected, actual)


case.run_test(test_case)
