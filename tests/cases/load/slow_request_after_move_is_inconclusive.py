"""LOAD-2: a slow write is `state` if its partition has restarted while it was in flight.

Trigger:  `POST /payments` inserts its row, and waits 26 s for the provider. The worker restarts at its end.
Expected: The request is a mismatch, because the candidate stores 100 times the amount.
Actual:   It is `state`, because the new worker keeps only the states of the last 15 s.
Control:  The worker does not restart.
"""

import concurrent.futures
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE payments (id int PRIMARY KEY, amount int);",
    policy="""
shared.keep = ["body.payment_id"]
inbound."POST /payments" = {}
inbound."GET /status" = {}
outbound."POST /charges" = {}
table."*".keep = ["id", "amount"]
""",
    settings={"replay.call_window": '"1s"'},
)
may_answer = threading.Event()


@case.add_route("POST /payments")
def create_payment(request):
    body, amount = request.parse_json(), 45_000 if request.is_regressed else 450
    statement = "INSERT INTO payments VALUES (%s, %s) ON CONFLICT DO NOTHING"
    request.execute_sql(statement, body["payment_id"], amount)
    request.call_provider("POST", "/charges", body)
    return body


@case.add_route("GET /status")
def get_status(request):
    return {}


@case.add_provider_route("POST /charges")
def create_charge(request):
    may_answer.wait()
    return {}


def test_case(cluster):
    cluster.start_run()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        executor.submit(
            cluster.send_request, "payment", "POST", "/payments", {"payment_id": 710_000}, session=1
        )
        time.sleep(19)
        cluster.send_request("status", "GET", "/status", session=1)
        time.sleep(7)
        if not IS_CONTROL_RUN:
            cluster.stop_node("worker", "worker-1")
        may_answer.set()
    if not IS_CONTROL_RUN:
        cluster.start_node("worker", "worker-1")
    return {"mismatch": 1}, dict(cluster.finish_run()["payment"])


case.run_test(test_case)
