"""REFUSAL-1: a refused connection of a request is removed as that of a job.

Trigger:  v2 connects to an undeclared port while it handles a large order. One of its threads connects to the same
          port every second. With --control, it has no such thread.
Expected: Exactly the large orders are mismatches on v2.
Actual:   They match.
Cause:    Every refused connection that is not HTTP counted as an effect of a timer after the response.
"""

from application_fixture import PYTHON, ApplicationCase
from user_cluster import exit_with_result

SERVER = r"""
import contextlib, http.server, json, os, socket, threading, time

IS_REGRESSED = os.environ.get("SERVICE_VERSION") == "v2"

def send_metric():
    with contextlib.suppress(OSError):
        socket.create_connection(("127.0.0.1", 8125)).close()

def send_heartbeats():
    while True:
        time.sleep(1)
        send_metric()

class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_POST(self):
        order = json.loads(self.rfile.read(int(self.headers["content-length"])))
        if IS_REGRESSED and order["total"] >= 500:
            send_metric()
        self.send_response(204)
        self.end_headers()

if IS_REGRESSED and os.environ["IS_CONTROL"] != "1":
    threading.Thread(target=send_heartbeats, daemon=True).start()
http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
case = ApplicationCase(
    'inbound."POST /orders".keep = ["body.total"]', {"server.py": SERVER}, [PYTHON, "server.py"]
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
