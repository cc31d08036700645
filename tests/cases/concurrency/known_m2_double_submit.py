"""M2: a retry that overtakes its request is a `match` although it returns a wrong total.

Trigger:  No fault. An order is stored, and then charged at a provider that takes 600 ms. A
retry 200 ms later returns
          the stored total and is answered first. The candidate stores a wrong total.
          `--control` retries afterwards.
Expected: Each retry is a `mismatch`, because it returns the candidate's own wrong total.
Actual:   Each retry is a `match`.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, total_cents int);",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id", "response.total_cents"]
[outbound."POST /charges"]
keep = ["request.order_id"]
[table.orders]
keep = ["id", "total_cents"]
""",
)


@case.add_provider_route("POST /charges")
def create_charge(request):
    time.sleep(0.6)
    return {}


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["order_id"]
    if request.execute_sql(
        "INSERT INTO orders VALUES (%s, %s) ON CONFLICT DO NOTHING RETURNING id",
        order_id,
        1500 + request.is_regressed,
    ):
        request.call_provider("POST", "/charges", {"order_id": order_id})
    return dict(request.execute_sql("SELECT total_cents FROM orders WHERE id = %s", order_id)[0])


def test_case(cluster):
    cluster.start_run()
    for order_id in range(7100, 7105):
        first = threading.Thread(
            target=cluster.send_request,
            args=("first", "POST", "/orders", {"order_id": order_id}, None, order_id),
        )
        first.start()
        first.join(None if IS_CONTROL_RUN else 0.2)
        cluster.send_request("retry", "POST", "/orders", {"order_id": order_id}, session=order_id)
        first.join()
    return "0 retries match", f"{cluster.finish_run()['retry']['match']} retries match"


case.run_test(test_case)
