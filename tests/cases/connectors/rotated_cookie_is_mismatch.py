"""B4: production's own version is a mismatch after a login that rotates the
session cookie, if the cluster has several gateway processes.

Trigger: a guest creates a cart, logs in and reads the cart.
Expected: no mismatch. The new session lacks the guest's requests, which is a gap.
Actual: each read is a mismatch.
Cause: the tee reported no gap for the new cookie's session (crates/tee/src/producer/copy.rs).
--control: one gateway.
"""

import time
import uuid

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    schema="CREATE TABLE carts (id uuid PRIMARY KEY);",
    snapshot_method="copy",
    gateway_count=1 if IS_CONTROL_RUN else 2,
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
    for gateway in cluster.gateways:
        cluster.send_request("unrelated", "POST", "/carts", gateway=gateway)
    time.sleep(4)
    for index in range(5):
        headers = {"cookie": f"sid=guest{index:08}"}
        cart_id = cluster.send_request("cart", "POST", "/carts", headers=headers).parse_json()[
            "cart_id"
        ]
        login = cluster.send_request("login", "POST", "/login", headers=headers)
        headers = {"cookie": login.headers["set-cookie"]}
        assert (
            cluster.send_request("read", "GET", f"/carts/{cart_id}", headers=headers).status == 200
        )
    return "0 mismatches", f"{cluster.finish_run()['read']['mismatch']} mismatches"


case.run_test(test_case)
