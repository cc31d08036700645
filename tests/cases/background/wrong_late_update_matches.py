"""LEDGER-11: a wrong late update of the request's own row matches, and the gate passes.

Trigger: no fault. `POST /orders` inserts an order. If it has a tip, it stores that 1 s after its
response, and the candidate stores a hundred times as much.
Before one such order, 200 sessions order and pay. A payment's row has the order's ID and a
random reference. With --control, nobody pays.
"""

import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.id", "request.tip_cents"]
[inbound."POST /payments"]
keep = ["request.id"]
[table.orders]
keep = ["id", "tip_cents"]
[table.payments]
keep = ["order_id", "reference"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, tip_cents int);
CREATE TABLE payments (order_id int PRIMARY KEY, reference text);
""",
    settings={"replay.call_window": '"2s"'},
)


@case.add_route("POST /orders")
def create_order(request):
    body = request.parse_json()
    request.execute_sql("INSERT INTO orders VALUES (%s, 0)", body["id"])
    if tip_cents := body["tip_cents"] * (100 if request.is_regressed else 1):
        statement = "UPDATE orders SET tip_cents = %s WHERE id = %s"
        threading.Timer(1, request.execute_sql, (statement, tip_cents, body["id"])).start()
    return {}


@case.add_route("POST /payments")
def create_payment(request):
    statement = "INSERT INTO payments VALUES (%s, %s)"
    request.execute_sql(statement, request.parse_json()["id"], uuid.uuid4().hex)
    return {}


def test_case(cluster):
    def run_session(order_id, tip_cents=0):
        label, body = "wrong" if tip_cents else "order", {"id": order_id, "tip_cents": tip_cents}
        cluster.send_request(label, "POST", "/orders", body, session=order_id)
        time.sleep(0.3)
        if not IS_CONTROL_RUN:
            cluster.send_request("pay", "POST", "/payments", {"id": order_id}, session=order_id)

    cluster.start_run()
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_session, range(70000, 70200)))
    cluster.wait_for_verdicts()
    run_session(80000, 250)
    match_count = cluster.finish_run()["wrong"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)
