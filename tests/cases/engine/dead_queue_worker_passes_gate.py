"""ENGINE-3: a candidate whose outbox worker thread dies passes the gate.

Trigger:  Both versions have a thread that polls an outbox table, calls a stub and marks the row as sent.
          After it has sent the event of an order with the amount 0, v2's thread divides by that amount
          for a metric, and ends with an exception. v2 sends no further event.
Expected: `report --check` exits with 1.
Actual:   Every request is a `match`, and `report --check` exits with 0.
Cause:    The control's calls and updates have a job's shape, and the spare pairs' threads are alive.
          `JobProfile::remove_unrepeated_effects` (`engine/jobs.rs`) then deletes them, and counts a
          difference only if both sides have an unpaired effect. If a spare pair also executes the free order, as
          in a race check, its thread ends too and the gate fails.
--control makes v2's thread end before it sends that event, so the spare pairs repeat the difference.
Needs psycopg2.
"""

import os
import sys
import threading
import time

import psycopg2

from cluster import IS_CONTROL, send_request
from verdict_cluster import Case

case = Case(
    settings={
        "replay.candidate": '"v2"',
        "egress.stub": '[{ method = "POST", url = "http://127.0.0.1:19400/events", status = 200 }]',
    },
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, amount int);
CREATE TABLE outbox (order_id int PRIMARY KEY, amount int, state text);
""",
    policy="""
[shared]
keep = ["request.order_id", "request.amount"]
[inbound."POST /checkout"]
[table.orders]
keep = ["id", "amount"]
[table.outbox]
keep = ["order_id", "amount", "state"]
""",
)
REQUEST_COUNT, FREE_ORDER_INDEX = 65, 40
IS_REGRESSED, IS_SANDBOXED = (
    os.environ.get("SERVICE_VERSION") == "v2",
    "SERVICE_VERSION" in os.environ,
)


def poll_outbox():
    connection = psycopg2.connect(os.environ["DATABASE_URL"])
    connection.autocommit = True
    cursor = connection.cursor()
    while True:
        time.sleep(1)
        cursor.execute("SELECT order_id, amount FROM outbox WHERE state = 'new' ORDER BY order_id")
        for order_id, amount in cursor.fetchall():
            if IS_REGRESSED and IS_CONTROL:
                record_fee_ratio(amount)
            if IS_SANDBOXED:
                send_request(19400, "POST", "/events", {"order_id": order_id})
            cursor.execute("UPDATE outbox SET state = 'sent' WHERE order_id = %s", (order_id,))
            if IS_REGRESSED:
                record_fee_ratio(amount)


def record_fee_ratio(amount):
    return 199 / amount


@case.add_route("POST /checkout")
def create_order(request):
    body = request.parse_json()
    request.execute_sql(
        "INSERT INTO orders VALUES (%s, %s); INSERT INTO outbox VALUES (%s, %s, 'new')",
        *[body["order_id"], body["amount"]] * 2,
    )
    return {}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        label = "before" if index <= FREE_ORDER_INDEX else "after"
        amount = 0 if index == FREE_ORDER_INDEX else 1250 + index
        cluster.send_request(
            label, "POST", "/checkout", {"order_id": 7300 + index, "amount": amount}
        )
        time.sleep(2.5 if index == FREE_ORDER_INDEX else 0.1)
    time.sleep(1.2)
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    logs = cluster.directory.glob("data/worker/*/logs/*.log")
    print(
        f"logs with the exception: {[it.name for it in logs if 'ZeroDivision' in it.read_text()]}"
    )
    return gate_status == 1, f"expected: report --check exits 1; actual: it exits {gate_status}"


if sys.argv[1:2] == ["--serve"]:
    threading.Thread(target=poll_outbox, daemon=True).start()
case.run_test(test_case)
