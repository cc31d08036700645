"""PATCH-10: a correct candidate that is only faster on one route gets a concurrency regression.

Trigger: no fault. A webhook and the customer's redirect each record a payment's confirmation, and a unique
constraint keeps the first. The webhook takes 300 ms in production and none in the candidate.
With --control, it takes 300 ms there too.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /webhook"]
keep = ["request.id"]
[inbound."POST /redirect"]
keep = ["request.id"]
[table.confirmations]
keep = ["payment_id", "source"]
""",
    schema="CREATE TABLE confirmations (payment_id int PRIMARY KEY, source text);",
    environment={"IS_FASTER": str(int(not IS_CONTROL_RUN))},
)


def confirm_payment(request, source):
    statement = "INSERT INTO confirmations VALUES (%s, %s) ON CONFLICT DO NOTHING"
    request.execute_sql(statement, request.parse_json()["id"], source)
    return {}


@case.add_route("POST /webhook")
def handle_webhook(request):
    if not (request.is_regressed and os.environ["IS_FASTER"] == "1"):
        time.sleep(0.3)
    return confirm_payment(request, "webhook")


@case.add_route("POST /redirect")
def handle_redirect(request):
    time.sleep(0.15)
    return confirm_payment(request, "redirect")


def test_case(cluster):
    cluster.start_run()
    for payment_id in range(70000, 70060):
        with ThreadPoolExecutor(2) as executor:
            for label in ("webhook", "redirect"):
                executor.submit(
                    cluster.send_request, label, "POST", f"/{label}", {"id": payment_id}
                )
        time.sleep(0.1)
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
