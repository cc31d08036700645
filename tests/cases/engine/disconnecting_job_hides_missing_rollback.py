"""RECHECK-9: a missing ROLLBACK passes the gate if any job ends its own transaction by disconnecting.

Trigger:  As in TIMERS-2, v2 returns 402 without a rollback, and the pool closes a connection that has been idle for 10 s.
          Both versions also have the job of RECHECK-4, which locks a row every 20 s and closes its own connection.
Expected: `report --check` exits with 1, since the next request on that connection commits the declined order.
Actual:   Every request is a `match`, and `report --check` exits with 0.
Cause:    `check_open_write` (`engine/open_writes.rs`) excuses the request's open transaction if any connection abandons
          another one within 24 windows.
--control makes the job roll back before it closes its connection.
Needs psycopg2.
"""

import contextlib
import os
import sys
import threading
import time

import psycopg2

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, amount int);
CREATE TABLE locks (id int PRIMARY KEY); INSERT INTO locks VALUES (1);
""",
    policy="""
[shared]
keep = ["request.order_id", "request.amount", "response.order_id", "response.error"]
[inbound."POST /checkout"]
[outbound."POST /charges"]
[table.orders]
keep = ["id", "amount"]
[table.locks]
keep = ["id"]
""",
)
REQUEST_COUNT, DECLINED_INDEXES = 60, (14, 37)
IDLE_TIMEOUT_SECONDS, JOB_INTERVAL_SECONDS = 10, 20
connection_lock, pooled_connections, last_use_times = threading.Lock(), [], [0.0]


def close_idle_connections():
    while True:
        time.sleep(1)
        with connection_lock:
            if pooled_connections and time.monotonic() - last_use_times[0] > IDLE_TIMEOUT_SECONDS:
                pooled_connections.pop().close()


def run_job():
    while True:
        time.sleep(JOB_INTERVAL_SECONDS)
        with (
            contextlib.suppress(psycopg2.Error),
            contextlib.closing(psycopg2.connect(os.environ["DATABASE_URL"])) as connection,
        ):
            connection.cursor().execute("SELECT FROM locks FOR UPDATE SKIP LOCKED")
            if IS_CONTROL:
                connection.rollback()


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


if "--serve" in sys.argv:
    threading.Thread(target=run_job, daemon=True).start()
    threading.Thread(target=close_idle_connections, daemon=True).start()
case.run_test(test_case)
