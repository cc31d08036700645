"""WIRE-7: after `gateway --replace`, a session with a rotated cookie is split without a gap.

Trigger:  guests create a cart and log in, which replaces the session cookie. The sole gateway is
          replaced. They then read the cart.
Expected: no mismatch on production's own version: `match`, or `session_gap` as with two gateways.
Actual:   the reads are mismatches.
Cause:    the new tee has an empty `RotationTable` (crates/tee/src/producer/rotation.rs), so the cookie
          starts a new session. The old tee reported no gap for it, because it continued the session.
--control: the gateway is not replaced.
"""

import time
import uuid

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    schema="CREATE TABLE carts (id uuid PRIMARY KEY);",
    snapshot_method="copy",
    settings={"capture.session_key": '{ cookie = "sid" }'},
    policy="""
[inbound."POST /carts"]
keep = ["response.cart_id"]
[inbound."POST /login"]
[inbound."GET /carts/{cart_id}"]
keep = ["path.cart_id"]
[table.carts]
keep = ["id"]
""",
)


@case.add_route("POST /carts")
def create_cart(request):
    cart_id = str(uuid.uuid4())
    request.execute_sql("INSERT INTO carts VALUES (%s)", cart_id)
    return {"cart_id": cart_id}


@case.add_route("POST /login")
def log_in(request):
    return Response({}, headers={"set-cookie": f"sid={uuid.uuid4().hex}"})


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    cart_id = request.path_parameters["cart_id"]
    rows = request.execute_sql("SELECT 1 FROM carts WHERE id = %s", cart_id)
    return Response({}, 200 if rows else 404)


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("unrelated", "POST", "/carts")
    time.sleep(4)
    cookies = {}
    for index in range(5):
        headers = {"cookie": f"sid=guest{index:08}"}
        cart = cluster.send_request("cart", "POST", "/carts", headers=headers).parse_json()
        login = cluster.send_request("login", "POST", "/login", headers=headers)
        cookies[cart["cart_id"]] = login.headers["set-cookie"]
    if not IS_CONTROL_RUN:
        cluster.start_process([cluster.binary, "gateway", "--name", "gateway-1", "--replace"])
        cluster.nodes["gateway", "gateway-1"].wait(30)
    time.sleep(4)
    for cart_id, cookie in cookies.items():
        response = cluster.send_request(
            "read", "GET", f"/carts/{cart_id}", None, {"cookie": cookie}
        )
        assert response.status == 200
    return "0 mismatches", f"{cluster.finish_run()['read']['mismatch']} mismatches"


case.run_test(test_case)
