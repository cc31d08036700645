"""LEDGER-1: a data race that writes another request's amount to a new row passes the gate.

Trigger: no fault. The candidate keeps the amount in a global variable between two statements, so
concurrent requests insert each other's amounts. The responses are right.
With --control, the response has the stored amount too.
"""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /orders"]
keep = ["request.customer_id", "request.amount_cents", "response.amount_cents"]
[table.orders]
keep = ["id", "customer_id", "amount_cents"]
""",
    schema="CREATE TABLE orders (id serial PRIMARY KEY, customer_id int, amount_cents int);",
    environment={"RETURNS_AMOUNT": str(int(IS_CONTROL_RUN))},
)
shared_order = {}


@case.add_route("POST /orders")
def create_order(request):
    body, order = request.parse_json(), shared_order if request.is_regressed else {}
    order["amount_cents"] = body["amount_cents"]
    time.sleep(0.02)
    amount_cents = order["amount_cents"]
    statement = "INSERT INTO orders (customer_id, amount_cents) VALUES (%s, %s)"
    request.execute_sql(statement, body["customer_id"], amount_cents)
    if amount_cents != body["amount_cents"]:
        print("wrong row", flush=True)
    return {"amount_cents": amount_cents} if os.environ["RETURNS_AMOUNT"] == "1" else {}


def test_case(cluster):
    def send_order(index):
        time.sleep(random.uniform(0, 0.1))
        body = {"customer_id": 70000 + index, "amount_cents": 1000 + 7 * index}
        cluster.send_request("order", "POST", "/orders", body)

    cluster.start_run()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_order, range(300)))
    cluster.finish_run()
    paths = cluster.directory.glob("data/worker/*/logs/run-1-slot-0-candidate.log")
    wrong_count = sum(path.read_text().count("wrong row") for path in paths)
    print(f"the candidate wrote {wrong_count} wrong rows")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
