"""B4: with two gateway processes, a login that rotates the session cookie hides the guest's
shadow writes.

Trigger:  No fault. A guest creates a cart, logs in and reads the cart, all through one gateway.
A second gateway process
          serves one unrelated request first. Candidate and control are the same program.
          `--control` has one gateway.
Expected: Each visitor is one session, and each read is a `match`.
Actual:   Each visitor is two sessions, and each read is inconclusive, because the shadow does
not find the cart.
Cause:    The map from a new cookie to its session is local to one tee, and is used only while
that tee is the cluster's only
          inbound one (crates/agent/src/gateways.rs:45, crates/tee/src/producer/tee.rs:178-181).
          The login's capture gets the new cookie's session.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Response

VISITOR_COUNT = 5
case = Case(
    schema="CREATE TABLE carts (id serial PRIMARY KEY); ALTER SEQUENCE carts_id_seq RESTART 7100;",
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
    return {
        "cart_id": request.execute_sql("INSERT INTO carts DEFAULT VALUES RETURNING id")[0]["id"]
    }


@case.add_route("POST /login")
def log_in(request):
    return Response({}, headers={"set-cookie": f"sid={request.headers['x-next-cookie']}"})


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    return Response(
        {},
        200
        if request.execute_sql(
            "SELECT 1 FROM carts WHERE id = %s", request.path_parameters["cart_id"]
        )
        else 404,
    )


def test_case(cluster):
    cluster.start_run()
    for gateway in cluster.gateways:
        cluster.send_request(
            "unrelated", "GET", "/carts/1", headers={"cookie": "sid=unrelated1"}, gateway=gateway
        )
    time.sleep(4)
    for index in range(VISITOR_COUNT):
        guest_cookie, member_value = {"cookie": f"sid=guest{index:08}"}, f"member{index:08}"
        cart_id = cluster.send_request("cart", "POST", "/carts", headers=guest_cookie).parse_json()[
            "cart_id"
        ]
        cluster.send_request(
            "login", "POST", "/login", headers={**guest_cookie, "x-next-cookie": member_value}
        )
        cluster.send_request(
            "read", "GET", f"/carts/{cart_id}", headers={"cookie": f"sid={member_value}"}
        )
    outcomes = cluster.finish_run()
    session_count = len({verdict["session"] for verdict in cluster.verdicts}) - 1
    return (
        f"{VISITOR_COUNT} sessions, {VISITOR_COUNT} reads match",
        f"{session_count} sessions, {outcomes['read']['match']} reads match",
    )


case.run_test(test_case)
