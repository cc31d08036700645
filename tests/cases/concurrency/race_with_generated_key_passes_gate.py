"""LEDGER-1: a data race passes the gate if the wrong row refers to a key generated in the sandbox.

Trigger: a request inserts an order, and then a payment that refers to the order's generated key.
The candidate keeps the amount in a global variable, so concurrent requests insert each other's amounts.
With --control, the payment's `order_id` is NULL.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.customer_id", "request.amount_cents"]
[table."*"]
keep = ["id", "order_id", "customer_id", "amount_cents"]
""",
    schema="""
CREATE TABLE orders (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), customer_id int);
CREATE TABLE payments (id serial PRIMARY KEY, order_id uuid, customer_id int, amount_cents int);
""",
    environment={"HAS_REFERENCE": str(int(not IS_CONTROL_RUN))},
)
shared_payment = {}


@case.add_route("POST /orders")
def create_order(request):
    body, payment = request.parse_json(), shared_payment if request.is_regressed else {}
    statement = "INSERT INTO orders (customer_id) VALUES (%s) RETURNING id"
    (order,) = request.execute_sql(statement, body["customer_id"])
    payment["amount_cents"] = body["amount_cents"]
    time.sleep(0.03)
    amount_cents = payment["amount_cents"]
    order_id = order["id"] if os.environ["HAS_REFERENCE"] == "1" else None
    statement = "INSERT INTO payments (order_id, customer_id, amount_cents) VALUES (%s, %s, %s)"
    request.execute_sql(statement, order_id, body["customer_id"], amount_cents)
    if amount_cents != body["amount_cents"]:
        print("wrong row", flush=True)
    return {}


def test_case(cluster):
    def send_order(index):
        time.sleep(random.uniform(0, 0.1))
        body = {"customer_id": 70000 + index, "amount_cents": 1000 + 7 * index}
        cluster.send_request("order", "POST", "/orders", body)

    cluster.start_run()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_order, range(150)))
    cluster.finish_run()
    paths = cluster.directory.glob("data/worker/*/logs/run-1-slot-0-candidate.log")
    wrong_count = sum(path.read_text().count("wrong row") for path in paths)
    print(f"the candidate wrote {wrong_count} wrong rows")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
