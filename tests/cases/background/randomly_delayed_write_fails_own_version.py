"""RECHECK-13: a version that delays a random share of its writes is a mismatch against itself.

Trigger:  The service saves 30% of the carts 0.4 s after its response, as a percentage rollout does. The session reads the
          cart after 0.05 s. The candidate is production's own version. With `--redis`, the cart is in Redis.
Expected: No request is a mismatch. A correct candidate that chooses at random is not blamed.
Actual:   Several reads are mismatches.
Cause:    `list_delays` and `hide_delayed_writes` make the candidate's one draw the session's state, and each round of
          the read repeats it. Nothing checks whether the control delays that write too.
--control chooses by the cart's ID.
Needs psycopg2.
"""

import os
import random
import sys
import threading
import time

from cluster import IS_CONTROL
from store_fixture import connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

CART_IDS, WRITE_DELAY_SECONDS = range(7100, 7130), 0.4
USES_REDIS = "--redis" in sys.argv or os.environ.get("USES_REDIS") == "1"
case = create_case(
    has_redis=USES_REDIS,
    environment={"USES_REDIS": str(int(USES_REDIS))},
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, cents int);
INSERT INTO carts SELECT generate_series(7100, 7199), 0;
""",
    policy="""
shared.keep = ["header.x-request-id", "body.cents", "path.id"]
inbound."POST /carts/{id}" = {}
inbound."GET /carts/{id}" = {}
table.carts.keep = ["id", "cents"]
redis."cart:{id}".keep = ["key.id", "value"]
""",
)


def save_cart(request):
    cart_id, cents = request.path_parameters["id"], request.parse_json()["cents"]
    if USES_REDIS:
        connect_redis().set(f"cart:{cart_id}", cents)
    else:
        request.execute_sql("UPDATE carts SET cents = %s WHERE id = %s", cents, cart_id)
    return {}


@case.add_route("POST /carts/{id}")
def fill_cart(request):
    if int(request.path_parameters["id"]) % 3 == 0 if IS_CONTROL else random.random() < 0.3:
        threading.Timer(WRITE_DELAY_SECONDS, save_cart, [request]).start()
        return {}
    return save_cart(request)


@case.add_route("GET /carts/{id}")
def get_cart(request):
    cart_id = request.path_parameters["id"]
    if USES_REDIS:
        return {"cents": int(connect_redis().get(f"cart:{cart_id}") or 0)}
    return request.execute_sql("SELECT cents FROM carts WHERE id = %s", cart_id)[0]


def test_case(cluster):
    for cart_id in CART_IDS:
        target = f"/carts/{cart_id}"
        cluster.send_request("fill", "POST", target, {"cents": 500}, session=cart_id)
        time.sleep(0.05)
        cluster.send_request("read", "GET", target, session=cart_id)
    time.sleep(1)
    outcomes = count_outcomes(cluster.replay_traffic("v1"))
    exit_with_result({"mismatch": 0}, {"mismatch": outcomes.get("mismatch", 0)})


run_case(case, test_case)
