"""RECHECK-8: a correct candidate that queues a session's writes in order is a mismatch, and loses one of them.

Trigger:  v2 writes a cart 0.3 s after its response, in the order of the requests. A session creates its cart, changes
          it 0.1 s later, and reads it after both writes. With v2 in production, every user gets the changed cart.
Expected: Every request matches, and `report --check` exits with 0.
Actual:   Each change is a mismatch, since its update finds no row. So is each read, which lacks that update.
Cause:    `list_delays` (`engine/differences/delays.rs`) hides the first write from the second request's whole execution,
          also from its timers, which fire after that write.
--control changes the cart after the first write.
Needs psycopg2.
"""

import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

CART_IDS, WRITE_DELAY_SECONDS = range(7100, 7112), 0.3
case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE carts (id int PRIMARY KEY, cents int);",
    policy="""
shared.keep = ["header.x-request-id", "body.cents", "path.id"]
inbound."POST /carts/{id}" = {}
inbound."PUT /carts/{id}" = {}
inbound."GET /carts/{id}" = {}
table.carts.keep = ["id", "cents"]
""",
)


def write_cart(request, statement):
    arguments = (statement, request.parse_json()["cents"], request.path_parameters["id"])
    if request.is_regressed:
        threading.Timer(WRITE_DELAY_SECONDS, request.execute_sql, arguments).start()
    else:
        request.execute_sql(*arguments)
    return {}


@case.add_route("POST /carts/{id}")
def create_cart(request):
    return write_cart(request, "INSERT INTO carts (cents, id) VALUES (%s, %s)")


@case.add_route("PUT /carts/{id}")
def update_cart(request):
    return write_cart(request, "UPDATE carts SET cents = %s WHERE id = %s")


@case.add_route("GET /carts/{id}")
def get_cart(request):
    statement = "SELECT cents FROM carts WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    for cart_id in CART_IDS:
        target = f"/carts/{cart_id}"
        cluster.send_request("create", "POST", target, {"cents": 500}, session=cart_id)
        time.sleep(0.5 if IS_CONTROL else 0.1)
        cluster.send_request("update", "PUT", target, {"cents": 900}, session=cart_id)
    time.sleep(1)
    for cart_id in CART_IDS:
        cluster.send_request("read", "GET", f"/carts/{cart_id}", session=cart_id)
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    return gate_status == 0, f"expected: report --check exits 0; actual: it exits {gate_status}"


case.run_test(test_case)
