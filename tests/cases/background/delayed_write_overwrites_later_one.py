"""RECHECK-12: a delayed write that overwrites the session's next write passes the gate.

Trigger:  v2 saves a cart 0.4 s after its response instead of before it. The session changes the cart after 0.05 s, and
          reads it after 1 s. With v2 in production, every change is lost. With `--redis`, the cart is in Redis.
Expected: `report --check` exits with 1. Later requests see a late write "from the time of its commit on".
Actual:   Every request matches, and `report --check` exits with 0.
Cause:    (inferred) The second write compares as equal, which ends the row's differences, also the one that
          `list_delays` has dated later. Redis versions are ordered by their responses.
--control also reads the cart before changing it, which shows the delay.
Needs psycopg2.
"""

import os
import sys
import threading
import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

CART_IDS, WRITE_DELAY_SECONDS = range(7100, 7112), 0.4
USES_REDIS = "--redis" in sys.argv or os.environ.get("USES_REDIS") == "1"
case = create_case(
    has_redis=USES_REDIS,
    environment={"USES_REDIS": str(int(USES_REDIS))},
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, cents int);
INSERT INTO carts SELECT generate_series(7100, 7199), 0;
""",
    policy="""
shared.keep = ["header.x-request-id", "body.cents", "path.id"]
inbound."POST /carts/{id}" = {}
inbound."PUT /carts/{id}" = {}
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
    if IS_REGRESSED:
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
        if IS_CONTROL:
            cluster.send_request("early_read", "GET", target, session=cart_id)
        cluster.send_request("change", "PUT", target, {"cents": 900}, session=cart_id)
    time.sleep(1)
    for cart_id in CART_IDS:
        cluster.send_request("read", "GET", f"/carts/{cart_id}", session=cart_id)
    cluster.replay_traffic("v2")
    exit_with_result({"gate_exit_status": 1}, {"gate_exit_status": cluster.run_gate()})


case.add_route("PUT /carts/{id}")(save_cart)
run_case(case, test_case)
