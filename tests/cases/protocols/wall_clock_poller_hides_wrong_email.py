"""PROTOCOL-1: an outbox poller on a wall-clock scheduler does not run, so its wrong emails match.

Needs the Python packages APScheduler 3 and psycopg2.

Trigger: each order inserts an outbox row, and an APScheduler job sends the receipts every second.
v2's job omits the discount. Orders arrive in groups of three, and the third has a discount. With
--control, a loop with `time.sleep(1)` calls the same function.
Expected: no order with a discount matches on v2, and the gate fails.
Actual: they match. The gate passed in one of three runs, and otherwise failed without naming a request.
Cause: a window moves the wall clock 5 to 15 s ahead, and `Timeline::start` (replay/src/engine/
timeline.rs) sets it back for the next request. The scheduler's next run time stays ahead, so the job
does not fire in that request's window, and the outbox row is discarded with the branch.
"""

import time

from application_fixture import PYTHON, ApplicationCase
from user_cluster import HarnessError, exit_with_result

SERVER = r"""
import contextlib, http.server, json, os, smtplib, threading, time
import psycopg2
from apscheduler.schedulers.background import BackgroundScheduler

IS_REGRESSED = os.environ.get("SERVICE_VERSION") == "v2"

def execute_sql(statement, *parameters):
    with contextlib.closing(psycopg2.connect(os.environ["DATABASE_URL"])) as connection, connection:
        cursor = connection.cursor()
        cursor.execute(statement, parameters)
        return cursor.fetchall() if cursor.description else []

def send_receipts():
    for order_id, price, discount in execute_sql("DELETE FROM outbox RETURNING *"):
        total = price if IS_REGRESSED else price - discount
        with smtplib.SMTP("127.0.0.1", 2525, local_hostname="shop.test") as client:
            message = f"Subject: Order {order_id}\r\n\r\nTotal {total}"
            client.sendmail("shop@shop.test", "customer@customers.test", message)

def poll_outbox():
    while True:
        time.sleep(1)
        send_receipts()

class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_POST(self):
        order = json.loads(self.rfile.read(int(self.headers["content-length"])))
        execute_sql("INSERT INTO outbox VALUES (%s, %s, %s)", *order.values())
        self.send_response(204)
        self.end_headers()

if os.environ["IS_CONTROL"] == "1":
    threading.Thread(target=poll_outbox, daemon=True).start()
else:
    scheduler = BackgroundScheduler(timezone="UTC")
    scheduler.add_job(send_receipts, "interval", seconds=1)
    scheduler.start()
    # A start that takes longer than `call_window` must not hide the poller either.
    if os.environ.get("SHADOWTEE_SANDBOX"): time.sleep(6)
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
GROUP_COUNT, UNDISCOUNTED_GROUP_COUNT = 9, 3
case = ApplicationCase(
    'inbound."POST /orders".keep = ["body.order_id", "body.price", "body.discount"]\n'
    'table.outbox.keep = ["order_id", "price", "discount"]',
    {"server.py": SERVER},
    [PYTHON, "server.py"],
    has_smtp=True,
    schema="CREATE TABLE outbox (order_id int PRIMARY KEY, price int, discount int);",
)


def test_case(cluster):
    for index in range(3 * GROUP_COUNT):
        has_discount = index % 3 == 2 and index // 3 >= UNDISCOUNTED_GROUP_COUNT
        order = {"order_id": 1000 + index, "price": 50 + index, "discount": 5 * has_discount}
        cluster.send_request("wrong" if has_discount else "right", "POST", "/orders", order)
        time.sleep(2 if index % 3 == 2 else 0.02)
    unchanged = cluster.replay_traffic("v1")
    if any(set(counter) != {"match"} for counter in unchanged.values()):
        raise HarnessError("the unchanged version does not match on every request")
    match_count = cluster.replay_traffic("v2")["wrong"]["match"]
    exit_with_result(
        {"wrong_match_count": 0, "gate_exit_status": 1},
        {"wrong_match_count": match_count, "gate_exit_status": cluster.print_gate()},
    )


case.run_test(test_case)
