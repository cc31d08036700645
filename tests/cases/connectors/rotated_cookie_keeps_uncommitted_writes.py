"""A session that a login moves to another partition reads its own writes, whose verdicts are not committed yet.

Trigger:  Behind two gateways, each guest adds two items, logs in at once, and reads the cart. The candidate adds 10 to
          the quantity instead of 1. It also counts the additions in a column of its own, which other sessions read.
Expected: The candidate reads 20 in each cart, and the other sessions' reads match, so each write is applied once.
--control: one gateway, which keeps each session in its partition.
"""

import collections
import json
import secrets

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, Response

CART_IDS = range(71000, 71016)
MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE totals ADD addition_count int NOT NULL DEFAULT 0")
"""
case = Case(
    gateway_count=1 if IS_CONTROL_RUN else 2,
    schema="""
CREATE TABLE carts (id int PRIMARY KEY, quantity int);
INSERT INTO carts SELECT id, 0 FROM generate_series(71000, 71015) id;
CREATE TABLE totals (id int PRIMARY KEY, quantity int);
INSERT INTO totals SELECT id, 0 FROM carts;
""",
    settings={
        "capture.session_key": '{ cookie = "sid" }',
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "replay.sandboxes_per_shard": 2,
    },
    policy="""
shared.keep = ["body.quantity"]
inbound."POST /login" = {}
inbound."* /carts/{id}".keep = ["path.id"]
inbound."GET /totals/{id}".keep = ["path.id"]
table."*".keep = ["id", "quantity"]
""",
)


@case.add_route("POST /login")
def log_in(request):
    return Response({}, headers={"set-cookie": f"sid={secrets.token_hex(16)}"})


@case.add_route("POST /carts/{id}")
def add_item(request):
    cart_id, step = request.path_parameters["id"], 10 if request.is_regressed else 1
    request.execute_sql("UPDATE carts SET quantity = quantity + %s WHERE id = %s", step, cart_id)
    addition = ", addition_count = addition_count + 1" * request.is_regressed
    request.execute_sql(
        f"UPDATE totals SET quantity = quantity + 1{addition} WHERE id = %s", cart_id
    )
    return {}


@case.add_route("GET /carts/{id}")
def get_cart(request):
    statement = "SELECT quantity FROM carts WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


@case.add_route("GET /totals/{id}")
def get_total(request):
    column = "addition_count" if request.is_regressed else "quantity"
    statement = f"SELECT {column} AS quantity FROM totals WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def send_request(cluster, label, line, cookie):
    """Return the client's cookie after the response."""
    gateway = cluster.gateways[cluster.request_count % len(cluster.gateways)]
    response = cluster.send_request(
        label, *line.split(), headers={"cookie": cookie}, gateway=gateway
    )
    assert response.status == 200
    return response.headers.get("set-cookie", cookie)


def test_case(cluster):
    cluster.start_run()
    for cart_id in CART_IDS:
        cookie = f"sid={secrets.token_hex(16)}"
        for _ in range(2):
            send_request(cluster, "write", f"POST /carts/{cart_id}", cookie)
        cookie = send_request(cluster, "login", "POST /login", cookie)
        send_request(cluster, "own_read", f"GET /carts/{cart_id}", cookie)
        send_request(cluster, "other_read", f"GET /totals/{cart_id}", f"sid=staff{cart_id}")
    outcomes = cluster.finish_run()
    quantities = collections.Counter(
        str(difference["candidate"])
        for verdict in cluster.verdicts
        if verdict["headers"]["x-request-id"].startswith("own_read")
        for difference in verdict["differences"]
    )
    expected = [{"20": len(CART_IDS)}, {"match": len(CART_IDS)}]
    return expected, [dict(quantities), dict(outcomes["other_read"])]


case.run_test(test_case)
