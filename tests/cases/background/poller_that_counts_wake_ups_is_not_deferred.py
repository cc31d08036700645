"""A thread that looks like an idle poller, but sends a receipt ten wake-ups after each order.

Trigger:  No request wakes the thread, and nine of its wake-ups have no effect, so its timer could be deferred.
          v2's receipt is wrong for large orders. With --control, the thread sends it at its next wake-up.
Expected: Exactly the large orders are mismatches on v2.
"""

from application_fixture import PYTHON, ApplicationCase
from user_cluster import exit_with_result

SERVER = r"""
import http.server, json, os, smtplib, threading, time

IS_REGRESSED = os.environ.get("SERVICE_VERSION") == "v2"
WAKE_UP_COUNT = 1 if os.environ["IS_CONTROL"] == "1" else 10
orders = []

def poll_orders():
    while True:
        time.sleep(0.1)
        for order in orders[:]:
            order["wake_up_count"] += 1
            if order["wake_up_count"] == WAKE_UP_COUNT:
                orders.remove(order)
                total = order["total"] + (IS_REGRESSED and order["total"] >= 500)
                with smtplib.SMTP("127.0.0.1", 2525, local_hostname="shop.test") as client:
                    message = f"Subject: Receipt\r\n\r\nTotal {total}"
                    client.sendmail("shop@shop.test", "customer@customers.test", message)

class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_POST(self):
        order = json.loads(self.rfile.read(int(self.headers["content-length"])))
        orders.append(order | {"wake_up_count": 0})
        self.send_response(204)
        self.end_headers()

threading.Thread(target=poll_orders, daemon=True).start()
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
case = ApplicationCase(
    'inbound."POST /orders".keep = ["body.total"]',
    {"server.py": SERVER},
    [PYTHON, "server.py"],
    has_smtp=True,
)


def test_case(cluster):
    for index in range(20):
        label, total = ("wrong", 500 + index) if index % 5 == 3 else ("right", 50 + index)
        cluster.send_request(label, "POST", "/orders", {"total": total})
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(
        {"right": {"match": 16}, "wrong": {"mismatch": 4}},
        {label: dict(counter) for label, counter in outcomes.items()},
    )


case.run_test(test_case)
