"""CORE-7: a repetition of a session executes a slow write of the
session a second time.

The write takes longer than `call_window`, and the client polls during it. Every response
differs in `version`, so each request is a suspect. The session's later read must count one
payment. It depends on timing: the write and the poll must be in one job.
`--control` makes the write shorter than `call_window`.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    snapshot_method="copy",
    schema="CREATE TABLE payments (id serial PRIMARY KEY, order_id int);",
    policy="""
[inbound."POST /payments"]
keep = ["query.order_id", "response.version"]
[inbound."GET /payments"]
keep = ["response.payment_count", "response.version"]
[inbound."GET /status"]
keep = ["query.delay", "response.version"]
[table.payments]
keep = ["id", "order_id"]
""",
)


@case.add_route("POST /payments")
def create_payment(request):
    request.execute_sql("INSERT INTO payments (order_id) VALUES (%s)", request.query["order_id"])
    request.call_provider("POST", "/charges", {})
    return {"version": 1 + request.is_regressed}


@case.add_provider_route("POST /charges")
def create_charge(request):
    time.sleep(0.5 if IS_CONTROL_RUN else 2)
    return {}


@case.add_route("GET /status")
def get_status(request):
    time.sleep(int(request.query.get("delay", 0)))
    return {"version": 1 + request.is_regressed}


@case.add_route("GET /payments")
def count_payments(request):
    return {
        "payment_count": request.execute_sql("SELECT count(*) FROM payments WHERE order_id = 7100")[
            0
        ]["count"],
        "version": 1 + request.is_regressed,
    }


def test_case(cluster):
    cluster.start_run()
    for method, target in (
        ("GET", "/status"),
        ("GET", "/payments"),
        ("POST", "/payments?order_id=7000"),
    ):
        cluster.send_request("first", method, target, session="first")
    cluster.wait_for_verdicts()
    # While the runner executes this slow request, the queue puts the write and the poll into one
    # job.
    cluster.send_request("other", "GET", "/status?delay=6")
    time.sleep(7)
    payment = threading.Thread(
        target=cluster.send_request,
        args=("payment", "POST", "/payments?order_id=7100"),
        kwargs={"session": "payer"},
    )
    payment.start()
    time.sleep(0.2)
    cluster.send_request("poll", "GET", "/status", session="payer")
    payment.join()
    cluster.wait_for_verdicts()
    cluster.send_request("read", "GET", "/payments", session="payer")
    cluster.finish_run()
    (verdict,) = (
        verdict
        for verdict in cluster.verdicts
        if verdict["headers"]["x-request-id"].startswith("read")
    )
    return [], [
        difference["candidate"]
        for difference in verdict["differences"]
        if difference["field"] == "body.payment_count"
    ]


case.run_test(test_case)
