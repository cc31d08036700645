"""TIMERS-2: a missing ROLLBACK still passes the gate if the pool closes idle connections.

Trigger:  As in ENGINE-1, v2 returns 402 without a rollback, so the next request on that connection commits the declined
          order. The pool closes a connection that has been idle for 10 s, which is the default of node-postgres.
          Requests are 20 ms apart, so that never happens in production.
Expected: `report --check` exits with 1.
Actual:   Every request is a `match`, and `report --check` exits with 0.
Cause:    `check_open_write` (`engine/open_writes.rs`) runs the timers for `request_timeout` without any request, and
          takes a transaction that a disconnect has aborted for one that the service has ended.
--control leaves the idle timeout out.
Needs psycopg2.
"""

import os
import sys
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
IDLE_TIMEOUT_SECONDS = 10
connection_lock, pooled_connections, last_use_times = threading.Lock(), [], [0.0]


def close_idle_connections():
    while True:
        time.sleep(1)
        with connection_lock:
            if pooled_connections and time.monotonic() - last_use_times[0] > IDLE_TIMEOUT_SECONDS:
                pooled_connections.pop().close()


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
        connection, last_use_times[0] = pooled_connections[0], time.monotonic()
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


if "--serve" in sys.argv and not IS_CONTROL:
    threading.Thread(target=close_idle_connections, daemon=True).start()
case.run_test(test_case)
