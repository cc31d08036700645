"""PROTOCOL-15: a correct candidate that adds a timeout to its late work gets confirmed mismatches.

Trigger: each order sends a receipt in a background task, which waits 50 ms, or 1 s for a large order.
v2 only puts that task within `asyncio.timeout(3)`. With --control, the timeout is one hour.
Expected: every request matches on v2, and the gate passes.
Actual: the large orders are mismatches, because v2 sends no receipt.
Cause: a jump of a whole `call_window` fired the task's sleep and its timeout at once.
"""

import collections

from application_fixture import PYTHON, ApplicationCase
from user_cluster import exit_with_result

SERVER = r"""
import asyncio, http.server, json, os, smtplib, threading

TIMEOUT_SECONDS = 3600 if os.environ["IS_CONTROL"] == "1" else 3
if os.environ.get("SERVICE_VERSION") != "v2":
    TIMEOUT_SECONDS = None
loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()

def send_email(total):
    with smtplib.SMTP("127.0.0.1", 2525, local_hostname="shop.test") as client:
        message = f"Subject: Receipt\r\n\r\nTotal {total}"
        client.sendmail("shop@shop.test", "customer@customers.test", message)

async def send_receipt(total):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        await asyncio.sleep(1 if total >= 500 else 0.05)
        await asyncio.to_thread(send_email, total)

class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_POST(self):
        order = json.loads(self.rfile.read(int(self.headers["content-length"])))
        asyncio.run_coroutine_threadsafe(send_receipt(order["total"]), loop)
        self.send_response(204)
        self.end_headers()

http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
REQUEST_COUNT = 25
case = ApplicationCase(
    'inbound."POST /orders".keep = ["body.total"]',
    {"server.py": SERVER},
    [PYTHON, "server.py"],
    has_smtp=True,
)


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        total = 500 + index if index % 5 == 3 else 50 + index
        cluster.send_request("order", "POST", "/orders", {"total": total})
    outcomes = sum(cluster.replay_traffic("v2").values(), collections.Counter())
    exit_with_result(
        {"match": REQUEST_COUNT, "gate_exit_status": 0},
        {**outcomes, "gate_exit_status": cluster.print_gate()},
    )


case.run_test(test_case)
