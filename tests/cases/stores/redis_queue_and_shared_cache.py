"""Each execution gets the Redis keys of its session, of earlier requests and of the service's start.

Trigger: a thread registers itself as the service starts, and takes jobs with BRPOP. A job stores a
total that the session reads next. A price is cached until another session changes it, and a code
expires between two reads. v2's job stores a wrong total.
Expected: v1 has only matches, and v2 has mismatches in the job's request and in the read.
"""

import threading
import time

from store_fixture import IS_REGRESSED, IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

case = create_case(
    """
[shared]
keep = ["path.id", "body.total", "body.price", "body.is_valid"]
[inbound]
"POST /jobs/{id}" = {}
"GET /totals/{id}" = {}
"PUT /price" = {}
"GET /price" = {}
"POST /codes/{id}" = {}
"GET /codes/{id}" = {}
[table.prices]
keep = ["id", "price"]
""",
    has_redis=True,
    schema="CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 5);",
    settings={"database.snapshot.method": '"follow"'},
)
IDS = range(100, 106)
cache = connect_redis()


def run_jobs():
    while True:
        try:
            cache.set("queue", "jobs")
            while True:
                if job := cache.brpop("jobs", timeout=1):
                    cache.set(f"total:{job[1]}", 250 + IS_REGRESSED)
        except Exception:
            time.sleep(0.1)


if IS_SERVICE:
    threading.Thread(target=run_jobs, daemon=True).start()


@case.add_route("POST /jobs/{id}")
def create_job(request):
    cache.lpush(cache.get("queue"), request.path_parameters["id"])
    return {}


@case.add_route("GET /totals/{id}")
def get_total(request):
    return {"total": int(cache.get(f"total:{request.path_parameters['id']}") or 0)}


@case.add_route("PUT /price")
def set_price(request):
    request.execute_sql("UPDATE prices SET price = %s", request.parse_json()["price"])
    cache.delete("price")
    return {}


@case.add_route("GET /price")
def get_price(request):
    if not cache.exists("price"):
        cache.set("price", request.execute_sql("SELECT price FROM prices")[0]["price"])
    return {"price": int(cache.get("price"))}


@case.add_route("POST /codes/{id}")
def create_code(request):
    cache.set(f"code:{request.path_parameters['id']}", 1, ex=3)
    return {}


@case.add_route("GET /codes/{id}")
def check_code(request):
    return {"is_valid": bool(cache.exists(f"code:{request.path_parameters['id']}"))}


def test_case(cluster):
    for index in IDS:
        cluster.send_request("job", "POST", f"/jobs/{index}", {}, session=index)
        while not cache.exists(f"total:{index}"):
            time.sleep(0.01)
        cluster.send_request("total", "GET", f"/totals/{index}", session=index)
        cluster.send_request("price", "GET", "/price", session="customer")
        cluster.send_request("price", "PUT", "/price", {"price": index}, session=f"staff{index}")
    cluster.send_request("code", "POST", "/codes/1", {}, session="code")
    for delay in (0, 3.5):
        time.sleep(delay)
        cluster.send_request("code", "GET", "/codes/1", session="code")
    actual = [
        {label: dict(counts) for label, counts in cluster.replay_traffic(version).items()}
        for version in ("v1", "v2")
    ]
    others = {"price": {"match": 2 * len(IDS)}, "code": {"match": 3}}
    expected = [
        {"job": {verdict: len(IDS)}, "total": {verdict: len(IDS)}, **others}
        for verdict in ("match", "mismatch")
    ]
    exit_with_result(expected, actual)


run_case(case, test_case)
