"""A wrong job that is pending in a request's state is no mismatch of that request.

Trigger: the banner's mismatch has started all spare pairs before the job is first observed. So one restarts for the
second observation, and its worker finishes the pending job as it starts.
Expected: the menu matches, and the order that queued the job is a mismatch.
"""

import json
import subprocess

from cluster import SYSTEM_PYTHON
from user_cluster import Case, exit_with_result

WORKER = """
import os, sys, time, psycopg2
connection = psycopg2.connect(os.environ["DATABASE_URL"])
points = 2 if os.environ.get("SERVICE_VERSION") == "v2" else 1
while True:
    with connection, connection.cursor() as cursor:
        cursor.execute(
            "WITH job AS (DELETE FROM jobs RETURNING id) INSERT INTO awards SELECT id, %s FROM job",
            [points],
        )
    print("polled", flush=True)
    if "--once" in sys.argv:
        break
    time.sleep(0.5)
"""
WORKER_COMMAND = [SYSTEM_PYTHON, "-c", WORKER]
worker = f'{{ command = {json.dumps(WORKER_COMMAND)}, readiness_output = "polled" }}'
case = Case(
    """
[inbound."GET /banner"]
keep = ["response.color"]
[inbound."POST /orders"]
keep = ["request.id"]
[inbound."GET /menu"]
[table."*"]
keep = ["id", "points"]
""",
    schema="""
CREATE TABLE jobs (id int PRIMARY KEY);
CREATE TABLE awards (id int PRIMARY KEY, points int);
""",
    settings={
        "database.snapshot.method": '"follow"',
        "service.v1.process.worker": worker,
        "service.v2.extends": '"v1"',
    },
)


@case.add_route("GET /banner")
def get_banner(request):
    return {"color": "red" if request.is_regressed else "blue"}


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql("INSERT INTO jobs VALUES (%s)", request.parse_json()["id"])
    return {}


@case.add_route("GET /menu")
def get_menu(_request):
    return {}


def test_case(cluster):
    expected = {"banner": {"mismatch": 1}, "order": {"mismatch": 1}, "menu": {"match": 1}}
    cluster.send_request("banner", "GET", "/banner", session="visitor")
    cluster.send_request("order", "POST", "/orders", {"id": 1000})
    cluster.send_request("menu", "GET", "/menu", session="visitor")
    environment = {"DATABASE_URL": cluster.database_url}
    subprocess.run([*WORKER_COMMAND, "--once"], env=environment, check=True)
    actual = {label: dict(counts) for label, counts in cluster.replay_traffic("v2").items()}
    exit_with_result(expected, actual)


case.run_test(test_case)
