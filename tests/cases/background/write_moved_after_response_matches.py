"""CLIENT-2: a candidate that moves a row's write behind its response passes the gate.

Trigger:  v2 inserts a cart 2 s after its response instead of before it. The session reads the cart
          after 0.1 s, so with v2 every user gets an empty cart.
Expected: no such read matches, one after 2.5 s does, and the gate fails. By docs/sessions.md, later
          requests see a write after the response "from the time of its commit on".
Actual:   every request matches, and the gate passes.
Cause:    (inferred) the sides' rows are equal at the end of the call window, so the session gets no
          patch, and the candidate reads the row that production committed before its response.

With --control, v2 never inserts the cart.
"""

import threading
import time

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

CART_IDS = range(7100, 7112)
WRITE_DELAY_SECONDS = 2
case = Case(
    schema="CREATE TABLE carts (id int PRIMARY KEY, cents int);",
    policy="""
shared.keep = ["body.cents"]
inbound."PUT /carts/{cart_id}".keep = ["path.cart_id"]
inbound."GET /carts/{cart_id}".keep = ["path.cart_id"]
table.carts.keep = ["id", "cents"]
""",
    settings={"replay.candidate": '"v2"', "replay.call_window": '"5s"'},
)


@case.add_route("PUT /carts/{cart_id}")
def put_cart(request):
    cart_id, cents = request.path_parameters["cart_id"], request.parse_json()["cents"]

    def save_cart():
        request.execute_sql("INSERT INTO carts VALUES (%s, %s)", cart_id, cents)

    if not request.is_regressed:
        save_cart()
    elif not IS_CONTROL:
        threading.Timer(WRITE_DELAY_SECONDS, save_cart).start()
    return {}


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    cart_id = request.path_parameters["cart_id"]
    rows = request.execute_sql("SELECT cents FROM carts WHERE id = %s", cart_id)
    return {"cents": rows[0]["cents"] if rows else 0}


def test_case(cluster):
    for cart_id in CART_IDS:
        target = f"/carts/{cart_id}"
        cluster.send_request("write", "PUT", target, {"cents": cart_id + 500}, session=cart_id)
        time.sleep(0.1)
        cluster.send_request("read", "GET", target, session=cart_id)
    time.sleep(WRITE_DELAY_SECONDS + 0.5)
    for cart_id in CART_IDS:
        cluster.send_request("late_read", "GET", f"/carts/{cart_id}", session=cart_id)
    outcomes = cluster.replay_traffic("v2")
    labels = ("read", "late_read")
    exit_with_result(
        {"match_counts": [0, 0 if IS_CONTROL else len(CART_IDS)], "gate_exit_status": 1},
        {
            "match_counts": [outcomes[it]["match"] for it in labels],
            "gate_exit_status": cluster.run_gate(),
        },
    )


case.run_test(test_case)
