"""LEDGER-2: a write that the candidate omits under concurrency is counted against the control.

Trigger: no fault. The candidate takes a lock without waiting, and skips the insert of the payment
if another request holds it. The responses are right.
With --control, it inserts the payment twice instead.
"""

import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /payments"]
keep = ["request.order_id"]
[table.payments]
keep = ["id", "order_id"]
""",
    schema="CREATE TABLE payments (id serial PRIMARY KEY, order_id int);",
    environment={"CONTENDED_INSERT_COUNT": "2" if IS_CONTROL_RUN else "0"},
)
payment_lock = threading.Lock()


@case.add_route("POST /payments")
def create_payment(request):
    insert_count = 1
    if payment_lock.acquire(blocking=not request.is_regressed):
        time.sleep(0.01)
        payment_lock.release()
    else:
        insert_count = int(os.environ["CONTENDED_INSERT_COUNT"])
        print("wrong count", flush=True)
    for _ in range(insert_count):
        statement = "INSERT INTO payments (order_id) VALUES (%s)"
        request.execute_sql(statement, request.parse_json()["order_id"])
    return {}


def test_case(cluster):
    def send_payment(order_id):
        time.sleep(random.uniform(0, 0.1))
        cluster.send_request("payment", "POST", "/payments", {"order_id": order_id})

    cluster.start_run()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_payment, range(70000, 70300)))
    cluster.finish_run()
    paths = cluster.directory.glob("data/worker/*/logs/run-1-slot-0-candidate.log")
    wrong_count = sum(path.read_text().count("wrong count") for path in paths)
    print(f"the candidate was wrong in {wrong_count} requests")
    (route,) = json.loads(cluster.run_command("report", "--json"))["routes"]
    print(f"sign test: {route['unreproduced']}")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
