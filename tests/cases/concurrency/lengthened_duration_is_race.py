"""LIMIT-6: a stored duration that a new lock lengthens is reported as a race.

Trigger:  each request takes 40 ms, and stores how long it took. v2 holds a lock for that time.
Expected: the gate passes.
Actual:   the second of two overlapping requests stores up to 80 ms, which is a race.
Control:  v2 has no lock.
"""

import contextlib
import threading
import time

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

REQUEST_COUNT = 20
case = Case(
    schema="CREATE TABLE timings (id serial PRIMARY KEY, elapsed_ms int);",
    settings={"replay.candidate": '"v2"'},
    policy='inbound."POST /orders" = {}\ntable.timings.keep = ["id", "elapsed_ms"]',
)
order_lock = threading.Lock()


@case.add_route("POST /orders")
def create_order(request):
    start_time = time.monotonic()
    with order_lock if request.is_regressed and not IS_CONTROL else contextlib.nullcontext():
        time.sleep(0.04)
    elapsed_ms = round((time.monotonic() - start_time) * 1000)
    request.execute_sql("INSERT INTO timings (elapsed_ms) VALUES (%s)", elapsed_ms)
    return {}


def test_case(cluster):
    for _ in range(REQUEST_COUNT):
        cluster.send_request("order", "POST", "/orders", {})
    cluster.replay_traffic("v2")
    report = cluster.run_process("report", "--check")
    print(report.stdout)
    exit_with_result({"gate_exit_status": 0}, {"gate_exit_status": report.returncode})


case.run_test(test_case)
