"""R5 and R6: after a worker's restart, each side still reads the compressed value that it wrote.

Trigger: `POST /carts` stores compressed JSON with a random line ID, and the candidate a wrong price in it.
The worker is killed and restarted. The session then reads the price, and the line ID with another request.
With --control, the worker keeps running.
"""

import base64
import json
import uuid
import zlib

from node_cluster import IS_CONTROL_RUN, Case

CART_IDS = range(7100, 7108)
case = Case(
    policy="""
shared.keep = ["path.id", "body.price_cents", "body.line_id"]
inbound."POST /carts/{id}" = {}
inbound."GET /prices/{id}" = {}
inbound."GET /lines/{id}" = {}
table.carts.keep = ["id", "content"]
""",
    schema="CREATE TABLE carts (id int PRIMARY KEY, content text NOT NULL);",
)


def read_cart(request):
    statement = "SELECT content FROM carts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["id"])
    return json.loads(zlib.decompress(base64.b64decode(row["content"])))


@case.add_route("POST /carts/{id}")
def create_cart(request):
    cart = {"line_id": str(uuid.uuid4()), "price_cents": 1250 - 100 * request.is_regressed}
    content = base64.b64encode(zlib.compress(json.dumps(cart).encode())).decode()
    request.execute_sql("INSERT INTO carts VALUES (%s, %s)", request.path_parameters["id"], content)
    return {}


@case.add_route("GET /prices/{id}")
def get_price(request):
    return {"price_cents": read_cart(request)["price_cents"]}


@case.add_route("GET /lines/{id}")
def get_line(request):
    return {"line_id": read_cart(request)["line_id"]}


def test_case(cluster):
    cluster.start_run()
    for cart_id in CART_IDS:
        cluster.send_request("create", "POST", f"/carts/{cart_id}", session=cart_id)
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    for cart_id in CART_IDS:
        for name in ("lines", "prices"):
            cluster.send_request(name, "GET", f"/{name}/{cart_id}", session=cart_id)
    outcomes = cluster.finish_run()
    expected = {"lines": {"match": len(CART_IDS)}, "prices": {"mismatch": len(CART_IDS)}}
    return expected, {name: dict(outcomes[name]) for name in expected}


case.run_test(test_case)
