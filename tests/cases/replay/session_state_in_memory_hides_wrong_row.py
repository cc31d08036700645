"""RECORD-2: a wrong row that depends on the session's earlier state in memory is a `match`.

Trigger:  No fault; the default `method` with a change log. A voucher is kept in the service's
memory. The checkout stores
          the discount in its order row, where the candidate stores 5000 instead of 500. The
          response does not show it.
          `--control` uses `method = "copy"`, in which the session is replayed.
Expected: The 10 checkouts are mismatches, and `report --check` exits with 1.
Actual:   10 matches, no uncompared effect, and `report --check` exits with 0.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    schema="CREATE TABLE orders (cart_id int PRIMARY KEY, discount_cents int);",
    policy="""
[inbound."POST /carts/{cart_id}/voucher"]
keep = ["path.cart_id"]
[inbound."POST /carts/{cart_id}/checkout"]
keep = ["path.cart_id"]
[table.orders]
keep = ["cart_id", "discount_cents"]
""",
    snapshot_method="copy" if IS_CONTROL_RUN else "follow",
)
carts_with_voucher = set()


@case.add_route("POST /carts/{cart_id}/voucher")
def add_voucher(request):
    carts_with_voucher.add(request.path_parameters["cart_id"])
    return Response({}, 201)


@case.add_route("POST /carts/{cart_id}/checkout")
def check_out(request):
    cart_id = request.path_parameters["cart_id"]
    discount_cents = (5000 if request.is_regressed else 500) if cart_id in carts_with_voucher else 0
    request.execute_sql("INSERT INTO orders VALUES (%s, %s)", cart_id, discount_cents)
    return Response({}, 201)


def test_case(cluster):
    cluster.start_run()
    for cart_id in range(7100, 7110):
        cluster.send_request("voucher", "POST", f"/carts/{cart_id}/voucher", session=cart_id)
        cluster.send_request("regressed", "POST", f"/carts/{cart_id}/checkout", session=cart_id)
        time.sleep(0.2)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 wrong orders match, gate exit status 1",
        f"{outcomes['regressed']['match']} wrong orders match, gate exit status {gate_status}",
    )


case.run_test(test_case)
