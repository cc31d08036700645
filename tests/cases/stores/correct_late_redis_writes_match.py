"""A correct candidate matches on requests that precede a late Redis write, and on those that follow it.

v2 saves a cart just after its response instead of before it, which no reader notices. In both versions,
an export is `pending` for 2 s, and a session's late appends overlap its next requests. Only a
report takes longer in v2, 4.5 s, so its poll after 3 s must differ.
"""

import threading
import time

from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

CART_IDS = range(7100, 7106)
case = create_case(
    has_redis=True,
    policy="""
shared.keep = ["body.state", "body.count"]
inbound."POST /{kind}/{cart_id}".keep = ["path.*"]
inbound."GET /{kind}/{cart_id}".keep = ["path.*"]
redis."{kind}:{cart_id}".keep = ["key.*", "value"]
""",
    settings={"replay.candidate": '"v2"', "replay.call_window": '"5s"'},
)


@case.add_route("POST /{kind}/{cart_id}")
def write_key(request):
    kind, redis = request.path_parameters["kind"], connect_redis()
    key = f"{kind}:{request.path_parameters['cart_id']}"
    if kind == "carts" and not IS_REGRESSED:
        redis.set(key, "saved")
    elif kind == "carts":
        threading.Timer(0.01, redis.set, [key, "saved"]).start()
    elif kind == "visits":
        threading.Timer(1, redis.append, [key, "x"]).start()
    else:
        redis.set(key, "pending")
        delay_seconds = 4.5 if IS_REGRESSED and kind == "reports" else 2
        threading.Timer(delay_seconds, redis.set, [key, "done"]).start()
    return {}


@case.add_route("GET /{kind}/{cart_id}")
def read_key(request):
    return {"state": connect_redis().get("{kind}:{cart_id}".format_map(request.path_parameters))}


def test_case(cluster):
    def send_requests(label, method, *kinds):
        for cart_id in CART_IDS:
            for kind in kinds:
                cluster.send_request(label, method, f"/{kind}/{cart_id}", session=cart_id)

    send_requests("correct", "POST", "carts", "exports", "visits", "visits", "reports")
    time.sleep(0.2)
    send_requests("correct", "GET", "carts", "exports")
    time.sleep(2.5)
    send_requests("delayed", "GET", "reports")
    send_requests("correct", "GET", "carts", "exports", "visits")
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(
        {"correct": {"match": 10 * len(CART_IDS)}, "delayed_matches": 0},
        {"correct": dict(outcomes["correct"]), "delayed_matches": outcomes["delayed"]["match"]},
    )


run_case(case, test_case)
