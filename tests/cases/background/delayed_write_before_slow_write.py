"""FOLLOWUP-7: a correct delayed write is taken to overwrite the session's next write, if that request is slow.

Trigger:  v2 saves a cart 0.2 s after its response. The session's next request starts at once, and writes the cart after
          0.6 s in a provider call, a slow query or a wait for a table lock, so after the delayed write. The session reads the
          cart once all writes have ended.
Expected: Each read matches.
Control:  The second request starts after the delayed write.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

KINDS, DELAY_SECONDS, LATENCY_SECONDS, CART_COUNT = ("call", "query", "lock"), 0.2, 0.6, 3
case = Case(
    schema="""
CREATE TABLE prices (id int PRIMARY KEY);
CREATE TABLE carts (id int PRIMARY KEY, cents int);
INSERT INTO carts SELECT generate_series(7100, 7199), 0;
""",
    policy="""
shared.keep = ["header.x-request-id", "body.cents", "path.id"]
table.carts.keep = ["id", "cents"]
outbound."GET /price" = {}
"""
    + "".join(
        f'inbound."{method} /{kind}/{{id}}" = {{}}\n'
        for method in ("POST", "PUT", "GET")
        for kind in KINDS
    ),
)


@case.add_provider_route("GET /price")
def get_price(request):
    time.sleep(LATENCY_SECONDS)
    return {}


def save_cart(request):
    statement = "UPDATE carts SET cents = %s WHERE id = %s"
    request.execute_sql(statement, request.parse_json()["cents"], request.path_parameters["id"])
    return {}


def add_routes(kind):
    @case.add_route(f"POST /{kind}/{{id}}")
    def fill_cart(request):
        if not request.is_regressed:
            return save_cart(request)
        threading.Timer(DELAY_SECONDS, save_cart, [request]).start()
        return {}

    @case.add_route(f"PUT /{kind}/{{id}}")
    def change_cart(request):
        if kind == "call":
            request.call_provider("GET", "/price")
        elif kind == "query":
            request.execute_sql(f"SELECT pg_sleep({LATENCY_SECONDS})")
        else:
            request.execute_sql("SELECT count(*) FROM prices")
        return save_cart(request)

    @case.add_route(f"GET /{kind}/{{id}}")
    def get_cart(request):
        statement = "SELECT cents FROM carts WHERE id = %s"
        return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    carts = list(enumerate(KINDS * CART_COUNT, start=7100))
    for cart_id, kind in carts:
        target = f"/{kind}/{cart_id}"
        if kind == "lock":
            seconds = LATENCY_SECONDS + 0.3 + 0.4 * IS_CONTROL_RUN
            statement = f"BEGIN; LOCK prices; SELECT pg_sleep({seconds}); COMMIT;"
            threading.Thread(target=cluster.execute_sql, args=[statement]).start()
            time.sleep(0.3)
        cluster.send_request(f"fill_{kind}", "POST", target, {"cents": 500}, session=cart_id)
        time.sleep(DELAY_SECONDS + 0.2 if IS_CONTROL_RUN else 0.02)
        cluster.send_request(f"change_{kind}", "PUT", target, {"cents": 900}, session=cart_id)
    time.sleep(1.5)
    for cart_id, kind in carts:
        cluster.send_request(kind, "GET", f"/{kind}/{cart_id}", session=cart_id)
    outcomes = cluster.finish_run()
    expected = {kind: {"match": CART_COUNT} for kind in KINDS}
    return expected, {kind: dict(outcomes[kind]) for kind in KINDS}


for kind_name in KINDS:
    add_routes(kind_name)
case.run_test(test_case)
