"""RECHECK-12: a delayed write changes a later one only where it would in production.

Trigger:  v2 saves a cart 0.8 s after its response instead of before it. The session changes the cart twice meanwhile, and
          reads it afterwards. The delayed write replaces the amount, adds to it, applies only to an empty cart, or is
          cancelled by the change. The cart is a row or a Redis key.
Expected: The reads after a replacement are mismatches. Every other request matches.
--control changes the cart after the delayed write, and expects no mismatch.
Needs psycopg2.
"""

import itertools
import threading
import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

WRITE_DELAY_SECONDS, CART_COUNT = 0.8, 2
STORES, KINDS = ("rows", "keys"), ("replace", "add", "guard", "cancel")
ROUTES = [f"/{store}-{kind}" for store, kind in itertools.product(STORES, KINDS)]
case = create_case(
    has_redis=True,
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, cents int, updated_at timestamptz);
INSERT INTO carts SELECT generate_series(7100, 7199), 0;
""",
    policy="""
shared.keep = ["header.x-request-id", "body.cents", "path.id"]
table.carts.keep = ["id", "cents", "updated_at"]
redis."cart:{id}".keep = ["key.id", "value"]
"""
    + "".join(
        f'inbound."{method} {route}/{{id}}" = {{}}\n'
        for method, route in itertools.product(("POST", "PUT", "GET"), ROUTES)
    ),
)
timers = {}


def save_cart(request, store, kind):
    cart_id, cents = request.path_parameters["id"], request.parse_json()["cents"]
    if store == "rows":
        value = "cents + %s" if kind == "add" else "%s"
        condition = "AND cents = 0" if kind == "guard" else ""
        statement = (
            f"UPDATE carts SET cents = {value}, updated_at = now() WHERE id = %s {condition}"
        )
        request.execute_sql(statement, cents, cart_id)
    elif kind == "add":
        connect_redis().incrby(f"cart:{cart_id}", cents)
    else:
        connect_redis().set(f"cart:{cart_id}", cents, nx=kind == "guard")
    return {}


def add_routes(store, kind):
    @case.add_route(f"POST /{store}-{kind}/{{id}}")
    def fill_cart(request):
        if not IS_REGRESSED:
            return save_cart(request, store, kind)
        timer = threading.Timer(WRITE_DELAY_SECONDS, save_cart, [request, store, kind])
        timers[request.path_parameters["id"]] = timer
        timer.start()
        return {}

    @case.add_route(f"PUT /{store}-{kind}/{{id}}")
    def change_cart(request):
        if kind == "cancel" and (timer := timers.pop(request.path_parameters["id"], None)):
            timer.cancel()
        return save_cart(request, store, "add" if kind == "add" else "replace")

    @case.add_route(f"GET /{store}-{kind}/{{id}}")
    def get_cart(request):
        cart_id = request.path_parameters["id"]
        if store == "keys":
            return {"cents": int(connect_redis().get(f"cart:{cart_id}") or 0)}
        return request.execute_sql("SELECT cents FROM carts WHERE id = %s", cart_id)[0]


def test_case(cluster):
    carts = list(enumerate(ROUTES * CART_COUNT, start=7100))
    for cart_id, route in carts:
        cluster.send_request("write", "POST", f"{route}/{cart_id}", {"cents": 500}, session=cart_id)
        time.sleep(WRITE_DELAY_SECONDS + 0.2 if IS_CONTROL else 0)
        for cents in (900, 950):
            body = {"cents": cents}
            cluster.send_request("write", "PUT", f"{route}/{cart_id}", body, session=cart_id)
    time.sleep(WRITE_DELAY_SECONDS + 0.5)
    for cart_id, route in carts:
        cluster.send_request(route, "GET", f"{route}/{cart_id}", session=cart_id)
    expected = {"write": {"match": 3 * len(carts)}}
    for route in ROUTES:
        is_overwritten = route.endswith("replace") and not IS_CONTROL
        expected[route] = {"mismatch" if is_overwritten else "match": CART_COUNT}
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(expected, {label: dict(counts) for label, counts in outcomes.items()})


for store_name, kind_name in itertools.product(STORES, KINDS):
    add_routes(store_name, kind_name)
run_case(case, test_case)
