"""A worker that polls an empty list with LPOP causes no false mismatch, and hides no wrong job.

Trigger: a thread polls `jobs` every 70 ms, and stores each job's total. v2 adds a job with a wrong
total, and omits a request's LPOP of a list that the snapshot lacks.
Expected: v1 has only matches, and v2 has only mismatches.
"""

import contextlib
import pickle
import threading
import time

from store_fixture import IS_REGRESSED, IS_SERVICE, connect_redis, create_case, run_case

case = create_case(
    'inbound."POST /jobs/{id}".keep = ["path.id"]\ninbound."POST /codes/{id}".keep = ["path.id"]\n'
    'redis."codes:{id}".keep = ["key.id"]',
    has_redis=True,
)
IDS = range(100, 112)
cache = connect_redis(decode_responses=False)


def run_jobs():
    while True:
        time.sleep(0.07)
        with contextlib.suppress(Exception):
            while total := cache.lpop("jobs"):
                cache.set("total", total)


if IS_SERVICE:
    threading.Thread(target=run_jobs, daemon=True).start()


@case.add_route("POST /jobs/{id}")
def create_job(request):
    cache.rpush("jobs", 2 * int(request.path_parameters["id"]) + IS_REGRESSED)
    return {}


@case.add_route("POST /codes/{id}")
def use_code(request):
    if not IS_REGRESSED:
        cache.lpop(f"codes:{request.path_parameters['id']}")
    return {}


def write_keys(_cluster):
    for key_id in IDS:
        cache.rpush(f"codes:{key_id}", pickle.dumps({"code": key_id}))


def test_case(cluster):
    for key_id in IDS:
        for kind in ("jobs", "codes"):
            cluster.send_request(kind, "POST", f"/{kind}/{key_id}", {})
    cluster.check_regression()


run_case(case, test_case, write_keys)
