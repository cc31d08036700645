"""PROTOCOL-8: a consumer misses the first entry of a Redis stream if a later request has been executed first.

Trigger:  a request creates a stream with `XADD *`, and then waits for the provider while a second request is answered.
          A thread follows the stream, and publishes a receipt. v2's receipt for the first order is wrong.
Expected: the first request is a mismatch.
Actual:   it matches.
Baseline: the stream has an earlier entry.
"""

import concurrent.futures
import threading
import time

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_labels
from cluster import is_listening, wait_until
from store_fixture import IS_REGRESSED, IS_SERVICE, REDIS_PORT, connect_redis, create_case, run_case

LABELS, LARGE_TOTAL = select_labels("first_entry"), 500
case = create_case(
    'shared.keep = ["body.total"]\noutbound."POST /charges" = {}\n'
    'redis."orders:{label}".keep = ["key.label", "value.total"]' + declare_routes(LABELS),
    has_redis=True,
    settings=CANDIDATE_V2,
)
cache = connect_redis(socket_timeout=None, protocol=2)
charge_barrier = threading.Barrier(2)


def publish_receipts():
    wait_until(lambda: is_listening(REDIS_PORT), "Redis")
    last_ids = {f"orders:{label}": "0" for label in LABELS}
    while True:
        for key, entries in cache.xread(last_ids, block=0):
            for last_ids[key], order in entries:
                total = int(order["total"])
                cache.publish("receipts", total + (IS_REGRESSED and total == LARGE_TOTAL))


@case.add_provider_route("POST /charges")
def create_charge(request):
    if request.parse_json()["total"] == LARGE_TOTAL:
        charge_barrier.wait()
        charge_barrier.wait()
    return {}


@case.add_route("POST /{label}")
def create_order(request):
    cache.xadd(f"orders:{request.path_parameters['label']}", request.parse_json())
    request.call_provider("POST", "/charges", request.parse_json())
    return {}


def test_case(cluster):
    cluster.send_request("unaffected", "POST", "/baseline", {"total": 40})
    for label in LABELS:
        time.sleep(0.1)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            pool.submit(cluster.send_request, label, "POST", f"/{label}", {"total": LARGE_TOTAL})
            charge_barrier.wait()
            time.sleep(0.1)
            cluster.send_request("unaffected", "POST", f"/{label}", {"total": 50})
            time.sleep(0.1)
            charge_barrier.wait()
    check_wrong_candidate(cluster)


if IS_SERVICE:
    threading.Thread(target=publish_receipts, daemon=True).start()
run_case(case, test_case)
