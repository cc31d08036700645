"""RECORD-14: an executor shows a session an old write of its own instead of its latest one.

Trigger:  No fault. The candidate creates a cart with a default tip of 200 where production has
0, which an `accept` rule
          covers. The customer then sets the tip to 300 and back to 0, and reads the cart.
          `--control` ends with 100.
Expected: Each read is a `match`: both versions last wrote the tip that the customer chose.
Actual:   Each read is a `mismatch`, in which the candidate returns 200.
"""

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    schema="CREATE TABLE carts (id int PRIMARY KEY, tip_cents int);",
    policy="""
[inbound."POST /carts"]
keep = ["request.cart_id"]
[inbound."PUT /carts/{cart_id}/tip"]
keep = ["path.cart_id", "request.tip_cents"]
[inbound."GET /carts/{cart_id}"]
keep = ["path.cart_id", "response.tip_cents"]
[table.carts]
keep = ["id", "tip_cents"]
""",
    settings={
        "compare.rule": '[{ action = "accept", route = "POST /carts", field = "carts.tip_cents", reason = "New default" }]'
    },
)


@case.add_route("POST /carts")
def create_cart(request):
    request.execute_sql(
        "INSERT INTO carts VALUES (%s, %s)",
        request.parse_json()["cart_id"],
        200 if request.is_regressed else 0,
    )
    return Response({}, 201)


@case.add_route("PUT /carts/{cart_id}/tip")
def set_tip(request):
    request.execute_sql(
        "UPDATE carts SET tip_cents = %s WHERE id = %s",
        request.parse_json()["tip_cents"],
        request.path_parameters["cart_id"],
    )
    return {}


@case.add_route("GET /carts/{cart_id}")
def get_cart(request):
    return dict(
        request.execute_sql(
            "SELECT tip_cents FROM carts WHERE id = %s", request.path_parameters["cart_id"]
        )[0]
    )


def test_case(cluster):
    cluster.start_run()
    for cart_id in range(7100, 7110):
        cluster.send_request("cart", "POST", "/carts", {"cart_id": cart_id}, session=cart_id)
        for tip_cents in (300, 100 if IS_CONTROL_RUN else 0):
            cluster.send_request(
                "tip", "PUT", f"/carts/{cart_id}/tip", {"tip_cents": tip_cents}, session=cart_id
            )
        cluster.send_request("read", "GET", f"/carts/{cart_id}", session=cart_id)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 reads are mismatches, gate exit status 0",
        f"{outcomes['read']['mismatch']} reads are mismatches, gate exit status {gate_status}",
    )


case.run_test(test_case)
