"""TOKEN-10: a Redis cleanup job that finds nothing hides a request's wrong write.

Trigger: a thread trims the sorted set `holds` every 20 ms, and renews a missing lease. v2 writes a
wrong score to `holds`, and a wrong time to live to other leases.
--control: the job is not started.
"""

import contextlib
import threading
import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, IS_SERVICE, connect_redis, create_case, run_case

case = create_case(
    'inbound."POST /holds/{id}".keep = ["path.id"]\ninbound."POST /leases/{id}".keep = ["path.id"]\n'
    'redis."lease:{id}".keep = ["key.id", "value"]\nredis.holds.keep = ["value", "score"]',
    has_redis=True,
)
IDS = range(100, 112)
cache = connect_redis()


def remove_expired_holds():
    while True:
        time.sleep(0.02)
        with contextlib.suppress(Exception):
            cache.zremrangebyscore("holds", "-inf", 0)
            cache.expire("lease:1", 600)


if IS_SERVICE and not IS_CONTROL:
    threading.Thread(target=remove_expired_holds, daemon=True).start()


@case.add_route("POST /holds/{id}")
def create_hold(request):
    cache.zadd("holds", {request.path_parameters["id"]: 5 + IS_REGRESSED})
    return {}


@case.add_route("POST /leases/{id}")
def renew_lease(request):
    cache.expire(f"lease:{request.path_parameters['id']}", 60 if IS_REGRESSED else 600)
    return {}


def write_keys(_cluster):
    cache.zadd("holds", {"1": 5})
    cache.mset({f"lease:{key_id}": "open" for key_id in IDS})


def test_case(cluster):
    for key_id in IDS:
        for kind in ("holds", "leases"):
            cluster.send_request(kind, "POST", f"/{kind}/{key_id}", {})
    cluster.check_regression()


run_case(case, test_case, write_keys)
