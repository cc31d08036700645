"""PROTOCOL-18: Dramatiq's own command, as a declared process, makes a run take minutes.

Needs the Python packages dramatiq and redis.

Trigger: the declared process is `python -m dramatiq`, which is idle in production. With --control, the
same `dramatiq.Worker` runs in one process, without `multiprocessing`.
Expected: 12 requests get their verdicts within 120 s.
Actual: they take about 250 s, against 25 s with --control, while Dramatiq's main process spins.
Cause: as in PROTOCOL-4. That process calls `Process.join(timeout=1)` in a loop. Virtual time stops
exactly at the deadline (`Timer::start` in sandbox/src/helpers/tracer/timer_queue.rs), where
`multiprocessing.connection.wait` spins, because its remaining time is 0 and not negative. Each such
timer then costs the `IDLE_TIMEOUT` of 1 s in real time.
"""

import time

from application_fixture import PYTHON, ApplicationCase
from cluster import IS_CONTROL
from user_cluster import exit_with_result

TASKS = """
import dramatiq, redis, threading
from dramatiq.brokers.redis import RedisBroker

dramatiq.set_broker(RedisBroker(host="127.0.0.1"))
client = redis.Redis("127.0.0.1")

@dramatiq.actor
def send_receipt(total):
    client.publish("receipts", total)

if __name__ == "__main__":
    dramatiq.get_broker().emit_after("process_boot")
    dramatiq.Worker(dramatiq.get_broker(), worker_threads=2).start()
    print("Worker process is ready")
    threading.Event().wait()
"""
SERVER = """
import http.server, os

class Handler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *arguments):
        pass

    def do_POST(self):
        import tasks

        tasks.send_receipt.send(int(self.path.split("/")[-1]))
        self.send_response(204)
        self.end_headers()

http.server.ThreadingHTTPServer(("127.0.0.1", int(os.environ["PORT"])), Handler).serve_forever()
"""
REQUEST_COUNT, TIMEOUT_SECONDS = 12, 120
arguments = ["tasks.py"] if IS_CONTROL else ["-m", "dramatiq", "tasks", "-p", "1", "-t", "2"]
case = ApplicationCase(
    'inbound."POST /orders/{total}".keep = ["path.total"]',
    {"server.py": SERVER, "tasks.py": TASKS},
    [PYTHON, "server.py"],
    {"jobs": {"command": [PYTHON, *arguments], "readiness_output": "Worker process is ready"}},
    has_redis=True,
)


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        cluster.send_request("order", "POST", f"/orders/{50 + index}")
        time.sleep(0.1)
    started_at, verdict_count = time.monotonic(), 0
    while verdict_count < REQUEST_COUNT and time.monotonic() < started_at + TIMEOUT_SECONDS:
        time.sleep(3)
        verdict_count = len(cluster.run_command("report", "--format", "jsonl").splitlines())
    print(f"{verdict_count} verdicts after {time.monotonic() - started_at:.0f} s")
    exit_with_result({"verdict_count": REQUEST_COUNT}, {"verdict_count": verdict_count})


case.run_test(test_case)
