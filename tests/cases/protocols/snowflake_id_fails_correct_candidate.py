"""PROTOCOL-7: a correct candidate with a Snowflake ID generator gets confirmed mismatches.

Needs the Python package snowflake-id 2.

Trigger: before and after its provider call, v2 logs an event with a Snowflake ID. Requests overlap.
Production runs that code too, and answers every request with 204. With --control, the ID is a random
integer.
Expected: every request matches, and the gate passes.
Actual: about 25 of 40 requests are mismatches with status 500, and the gate fails.
Cause: `Timeline::start` (replay/src/engine/timeline.rs) sets the wall clock of a running process back
to each request's start, which precedes the end of the previous, overlapping request. A Snowflake
generator issues no ID while the clock is before its last one. Inferred: confirmation pairs are reused
for such requests, so the failure is confirmed there, and is never `inconclusive` as `clock`.
"""

import collections
import concurrent.futures
import time

from application_fixture import PYTHON, ApplicationCase
from user_cluster import HarnessError, exit_with_result

SERVER = """
import http.client, http.server, os, random, threading
from snowflake_id import SnowflakeGenerator

generator, lock = SnowflakeGenerator(1), threading.Lock()

def log_event(text):
    if os.environ.get("SERVICE_VERSION") == "v1":
        return
    with lock:
        event_id = random.getrandbits(63) if os.environ["IS_CONTROL"] == "1" else next(generator)
    print(f"{event_id:x} {text}")

class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_POST(self):
        body = self.rfile.read(int(self.headers["content-length"]))
        connection = http.client.HTTPConnection("127.0.0.1", int(os.environ["RECORDER_PORT"]))
        headers = {"baggage": self.headers["baggage"], "content-type": "application/json"}
        status = 204
        try:
            log_event("charge started")
            connection.request("POST", "/charges", body, headers)
            connection.getresponse().read()
            log_event("charge finished")
        except Exception:
            status = 500
        self.send_response(status)
        self.send_header("content-length", 0)
        self.end_headers()

http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
case = ApplicationCase(
    'inbound."POST /orders".keep = ["body.order_id"]\n'
    'outbound."POST /charges".keep = ["body.order_id"]',
    {"server.py": SERVER},
    [PYTHON, "server.py"],
)


@case.add_provider_route("POST /charges")
def create_charge(request):
    time.sleep(0.05 + request.parse_json()["order_id"] * 7 % 5 * 0.06)
    return {}


def test_case(cluster):
    with concurrent.futures.ThreadPoolExecutor(20) as pool:
        futures = []
        for order_id in range(1000, 1040):
            arguments = ("order", "POST", "/orders", {"order_id": order_id})
            futures.append(pool.submit(cluster.send_request, *arguments))
            time.sleep(0.05)
    if {future.result().status for future in futures} != {204}:
        raise HarnessError("production did not answer every request with 204")
    outcomes = sum(cluster.replay_traffic("v2").values(), collections.Counter())
    exit_with_result(
        {"match": 40, "gate_exit_status": 0}, {**outcomes, "gate_exit_status": cluster.print_gate()}
    )


case.run_test(test_case)
