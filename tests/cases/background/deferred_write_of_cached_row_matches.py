"""RETEST-6: a write that the candidate moves behind its response matches if only a warm process does so.

Trigger:  v2 saves a cart 2 s after its response if its process has the cart's page in memory, from an
          earlier visit (write-behind). The session reads the cart 0.1 s later, and gets the former amount.
Expected: no such read matches, and the gate fails.
Cause:    `confirm_delay` (`replay/src/engine/request/delayed_writes.rs`) repeats the write on spare pairs, which lack that
          memory. It then discards the delay that the serving pair had.
--control makes v2 defer every write.
"""

import threading
import time

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

CART_IDS = range(7100, 7112)
case = Case(
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, cents int);
INSERT INTO carts SELECT id, 100 FROM generate_series(7100, 7199) id;
""",
    policy="""
shared.keep = ["body.cents"]
inbound."PUT /carts/{cart_id}".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}".keep = ["path.cart_id"]
inbound."GET /pages/{cart_id}".keep = ["path.cart_id"]
table.carts.keep = ["id", "cents"]
""",
    settings={"replay.candidate": '"v2"', "replay.call_window": '"5s"'},
)
open_carts = set()


@case.add_route("GET /pages/{cart_id}")
def open_cart(request):
    open_carts.add(request.path_parameters["cart_id"])
    return {}


@case.add_route("PUT /carts/{cart_id}")
def put_cart(request):
    cart_id, cents = request.path_parameters["cart_id"], request.parse_json()["cents"]

    def save_cart():
        request.execute_sql("UPDATE carts SET cents = %s WHERE id = %s", cents, cart_id)

    if request.is_regressed and (IS_CONTROL or cart_id in open_carts):
        threading.Timer(2, save_cart).start()
    else:
        save_cart()
    return {}


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    return dict(
        request.execute_sql(
            "SELECT cents FROM carts WHERE id = %s", request.path_parameters["cart_id"]
        )[0]
    )


def test_case(cluster):
    # A route's first requests are repeated on spare pairs, which would then have their carts in memory.
    for cart_id in range(7150, 7190):
        cluster.send_request("open", "GET", f"/pages/{cart_id}", session=cart_id)
    for cart_id in CART_IDS:
        target = f"/carts/{cart_id}"
        cluster.send_request("open", "GET", f"/pages/{cart_id}")
        cluster.send_request("write", "PUT", target, {"cents": cart_id + 500}, session=cart_id)
        time.sleep(0.1)
        # The route's first write keeps its delay, so its session does not read.
        if cart_id != CART_IDS[0]:
            cluster.send_request("read", "GET", target, session=cart_id)
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(
        {"match_count": 0, "gate_exit_status": 1},
        {"match_count": outcomes["read"]["match"], "gate_exit_status": cluster.run_gate()},
    )


case.run_test(test_case)
