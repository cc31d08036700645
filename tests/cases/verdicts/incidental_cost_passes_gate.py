"""The gate on cost blames no statement that is not a lasting cost of the candidate's requests.

On one route each, the candidate fills a cache for every request, waits while both sides' job polls a table, and has a
random cost as the control does. A process's first request on another route takes 20 s, which no latency may show.
"""

import json
import os
import random
import threading
import time

from node_cluster import Case

ROUTE_NAMES = ["cached", "waiting", "random", "cold"]
COLD_SECONDS = 20
case = Case(
    policy="".join(f'[inbound."GET /{name}"]\nkeep = ["query.key"]\n' for name in ROUTE_NAMES)
    + '[table."*"]\nkeep = ["id"]\n',
    schema="CREATE TABLE items (id int PRIMARY KEY); CREATE TABLE jobs (id int PRIMARY KEY);",
    settings={"replay.request_timeout": '"60s"'},
)
loaded_keys: set[str] = set()


def is_first_use(key):
    is_new = key not in loaded_keys
    loaded_keys.add(key)
    return is_new


def read_items(request, statement_count):
    for index in range(statement_count):
        request.execute_sql("SELECT FROM items WHERE id = %s", index)
    return {}


def poll_jobs(request):
    while True:
        time.sleep(0.25)
        request.execute_sql("SELECT FROM jobs")


@case.add_route("GET /cached")
def read_cache(request):
    return read_items(request, 10 * (request.is_regressed and is_first_use(request.query["key"])))


@case.add_route("GET /waiting")
def wait_during_job(request):
    if is_first_use("job"):
        threading.Thread(target=poll_jobs, args=[request], daemon=True).start()
    time.sleep(2 * request.is_regressed)
    return {}


@case.add_route("GET /random")
def read_random_items(request):
    return read_items(request, random.choice([0, 10]))


@case.add_route("GET /cold")
def start_slowly(request):
    time.sleep(COLD_SECONDS * ("SERVICE_VERSION" in os.environ and is_first_use("cold")))
    return {}


def test_case(cluster):
    cluster.start_run()
    for index, name in enumerate(sorted(ROUTE_NAMES * 10)):
        cluster.send_request(name, "GET", f"/{name}?key={index}", session="customer")
    cluster.finish_run()
    print(cluster.run_command("report"))
    report = json.loads(cluster.run_command("report", "--json"))
    routes = {route["route"].removeprefix("GET /"): route for route in report["routes"]}
    expected = {"cached": 10, "counts_job": False, "shows_cold_start": False, "gate_exit_status": 0}
    return expected, {
        "cached": routes["cached"]["cost"]["statements"]["mean"]["candidate"],
        "counts_job": routes["waiting"]["cost"]["statements"]["mean"]["candidate"] > 2,
        "shows_cold_start": routes["cold"]["candidate"]["p99_ms"] > 900 * COLD_SECONDS,
        "gate_exit_status": cluster.check_gate(),
    }


case.run_test(test_case)
