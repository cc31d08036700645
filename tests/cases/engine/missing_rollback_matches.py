"""ENGINE-1: a candidate that omits a ROLLBACK stores declined orders, and passes the gate.

Trigger:  Both versions keep one pooled PostgreSQL connection. A checkout inserts its order, calls the
          provider and commits. If the provider declines, v1 rolls back. v2 returns 402 without a rollback,
          so the next request on that connection commits the declined order.
Expected: `report --check` exits with 1.
Actual:   Every request is a `match`, and `report --check` exits with 0.
Cause:    The branch refuses the continued transaction as `OpenTransaction`. The worker discards that execution and
          executes the request again, and nothing counts the discarded one (`engine/fallback.rs`).
--control makes v2 commit the declined order in its own request.
Needs psycopg2.
"""

import os
import threading
import time

import psycopg2

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE orders (id int PRIMARY KEY, amount int);",
    policy="""
[shared]
keep = ["request.order_id", "request.amount", "response.order_id", "response.error"]
[inbound."POST /checkout"]
[outbound."POST /charges"]
[table.orders]
keep = ["id", "amount"]
""",
)
REQUEST_COUNT, DECLINED_INDEXES = 60, (14, 37)
connection_lock, pooled_connections = threading.Lock(), []


@case.add_provider_route("POST /charges")
def create_charge(request):
    is_declined = request.parse_json()["amount"] - 1250 in DECLINED_INDEXES
    return Response({}, 402 if is_declined else 200)


@case.add_route("POST /checkout")
def create_order(request):
    body = request.parse_json()
    with connection_lock:
        if not pooled_connections or pooled_connections[0].closed:
            pooled_connections[:] = [psycopg2.connect(os.environ["DATABASE_URL"])]
        connection = pooled_connections[0]
        try:
            connection.cursor().execute(
                "INSERT INTO orders VALUES (%s, %s)", (body["order_id"], body["amount"])
            )
        except psycopg2.Error:
            connection.rollback()
            raise
        if request.call_provider("POST", "/charges", body).status == 402:
            if not request.is_regressed:
                connection.rollback()
            elif IS_CONTROL:
                connection.commit()
            return Response({"error": "declined"}, 402)
        connection.commit()
    return {"order_id": body["order_id"]}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        label = "declined" if index in DECLINED_INDEXES else "paid"
        cluster.send_request(
            label, "POST", "/checkout", {"order_id": 7300 + index, "amount": 1250 + index}
        )
        time.sleep(0.02)
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    return gate_status == 1, f"expected: report --check exits 1; actual: it exits {gate_status}"


case.run_test(test_case)
