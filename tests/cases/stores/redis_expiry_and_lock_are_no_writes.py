"""Neither a key's expiry nor a worker's periodic lock is a write of the request that is in flight.

Trigger: each session caches a page for 2 s, which ends during its call window. A thread takes a lock
with a random token every 12 s, as Celery does (TRIAL-6). The sides' threads are not in phase.
Expected: both versions have only matches and pass the gate.
"""

import threading
import time
import uuid

from store_fixture import IS_REGRESSED, IS_SERVICE, connect_redis, create_case, run_case
from user_cluster import exit_with_result

REQUEST_COUNT = 60
case = create_case(
    '[inbound."GET /pages/{id}"]\nkeep = ["path.id"]\n[inbound."GET /menu"]\n', has_redis=True
)
cache = connect_redis()


def renew_lock():
    time.sleep(13 if IS_REGRESSED else 7)
    while True:
        cache.set("mutex", uuid.uuid4().hex, nx=True, ex=300)
        cache.delete("mutex")
        time.sleep(12)


if IS_SERVICE:
    threading.Thread(target=renew_lock, daemon=True).start()


@case.add_route("GET /pages/{id}")
def get_page(request):
    cache.set(f"page:{request.path_parameters['id']}", "text", nx=True, ex=2)
    return {}


@case.add_route("GET /menu")
def get_menu(_request):
    return {}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        cluster.send_request("page", "GET", f"/pages/{100 + index}", session=index % 4 + 1)
        cluster.send_request("menu", "GET", "/menu")
    actual = [
        (
            {label: dict(it) for label, it in cluster.replay_traffic(version).items()},
            cluster.run_gate(),
        )
        for version in ("v1", "v2")
    ]
    outcomes = {label: {"match": REQUEST_COUNT} for label in ("page", "menu")}
    exit_with_result([(outcomes, 0)] * 2, actual)


run_case(case, test_case)
