"""TIMELINE-7: a wrong late write matches if more than three timers precede it and its row has a random key.

Trigger: for a large order, a thread waits five times for 100 ms and then sets the order's fee, which the candidate
gets wrong. The key is a UUID. The route's first orders are small, and requests wait for the executors.
Cause: after a route's first two requests, a write gets three jumps on its own branch (`WRITE_JUMP_COUNT` in
crates/replay/src/engine/window.rs). The update then runs on a later request's branch, and finds no row on either side.
With --control, the thread waits once for 500 ms.
"""

import os
import threading
import time
import uuid

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    settings={"replay.call_window": '"5s"'},
    policy="""
[inbound."POST /orders"]
keep = ["request.total_cents"]
[table.orders]
keep = ["id", "total_cents", "fee_cents"]
""",
    schema="CREATE TABLE orders (id uuid PRIMARY KEY, total_cents int, fee_cents int);",
    environment={"TIMER_COUNT": "1" if IS_CONTROL_RUN else "5"},
)


def set_fee(request, order_id):
    timer_count = int(os.environ["TIMER_COUNT"])
    for _ in range(timer_count):
        time.sleep(0.5 / timer_count)
    fee_cents = 29900 if request.is_regressed else 299
    request.execute_sql("UPDATE orders SET fee_cents = %s WHERE id = %s", fee_cents, order_id)


@case.add_route("POST /orders")
def create_order(request):
    order_id, total_cents = str(uuid.uuid4()), request.parse_json()["total_cents"]
    request.execute_sql("INSERT INTO orders VALUES (%s, %s, 0)", order_id, total_cents)
    if total_cents >= 9000:
        threading.Thread(target=set_fee, args=(request, order_id)).start()
    return {}


def test_case(cluster):
    cluster.start_run()
    for index in range(100):
        label, base_cents = ("wrong", 9000) if index % 10 == 5 else ("correct", 1000)
        cluster.send_request(label, "POST", "/orders", {"total_cents": base_cents + index})
    match_count = cluster.finish_run()["wrong"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)
