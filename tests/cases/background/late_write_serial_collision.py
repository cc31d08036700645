"""A late row's serial ID equals the ID that another request created in another table. The
candidate is unchanged.

The result depends on timing, so the traffic is replayed 4 times."""

import threading
import time

from case_support import exit_with_summary
from cluster import Case, Response

case = Case(
    schema="CREATE TABLE carts (id serial PRIMARY KEY); CREATE TABLE refunds (id serial PRIMARY KEY, order_id int);",
    policy="""
[inbound."POST /carts"]
keep = ["response.id"]
[inbound."POST /refunds"]
keep = ["request.order_id"]
[table."*"]
keep = ["id", "order_id"]
""",
)


@case.add_route("POST /carts")
def create_cart(request):
    return Response(request.execute_sql("INSERT INTO carts DEFAULT VALUES RETURNING id")[0], 201)


@case.add_route("POST /refunds")
def create_refund(request):
    threading.Timer(
        0.15,
        request.execute_sql,
        ("INSERT INTO refunds (order_id) VALUES (%s)", request.parse_json()["order_id"]),
    ).start()
    return Response({}, 202)


def test_case(cluster):
    for order_id in range(7100, 7160):
        cluster.send_request("cart", "POST", "/carts", {})
        cluster.send_request("refund", "POST", "/refunds", {"order_id": order_id})
    time.sleep(0.5)
    counters = [counter for _ in range(4) for counter in cluster.replay_traffic("v1").values()]
    match_count, mismatch_count = (
        sum(counter[outcome] for counter in counters) for outcome in ("match", "mismatch")
    )
    exit_with_summary(
        match_count == 480,
        f"{match_count}/480 unchanged requests match; {mismatch_count} false mismatches",
    )


case.run_test(test_case)
