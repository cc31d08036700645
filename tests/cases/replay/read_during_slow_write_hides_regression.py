"""CORE-4: a repetition of a session executes a slow write before the read that production answered
during it.

The client polls its order while the payment is in progress, and gets "pending"; the candidate
answers "failed".
`--control` polls before the payment begins. `--no-regression` runs production's version,
and expects no mismatch."""

import sys
import threading
import time
import uuid

import psycopg2

from node_cluster import IS_CONTROL_RUN, Case

HAS_REGRESSION = "--no-regression" not in sys.argv
case = Case(
    snapshot_method="copy",
    settings={} if HAS_REGRESSION else {"replay.candidate": '"v1"'},
    schema="CREATE TABLE payments (id int PRIMARY KEY);",
    policy="""
[inbound."POST /orders/{order_id}/payment"]
keep = ["path.order_id"]
[inbound."GET /orders/{order_id}"]
keep = ["path.order_id", "response.state", "response.receipt_id"]
[table.payments]
keep = ["id"]
""",
)


@case.add_route("POST /orders/{order_id}/payment")
def pay_order(request):
    time.sleep(0.4)
    request.execute_sql("INSERT INTO payments VALUES (%s)", request.path_parameters["order_id"])
    return {}


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    is_paid = request.execute_sql(
        "SELECT 1 FROM payments WHERE id = %s", request.path_parameters["order_id"]
    )
    return {
        "state": "paid" if is_paid else "failed" if request.is_regressed else "pending",
        "receipt_id": str(uuid.uuid4()),
    }


def test_case(cluster):
    cluster.start_run()
    connection = psycopg2.connect(cluster.database_url)
    for order_id in range(7100, 7110):
        payment = threading.Thread(
            target=cluster.send_request,
            args=("payment", "POST", f"/orders/{order_id}/payment"),
            kwargs={"session": order_id},
        )
        with connection:
            # The payment's insert waits for this lock, so it follows the poll's response.
            connection.cursor().execute("LOCK payments IN SHARE MODE")
            if not IS_CONTROL_RUN:
                payment.start()
            time.sleep(0.1)
            cluster.send_request("poll", "GET", f"/orders/{order_id}", session=order_id)
            time.sleep(0.1)
        if IS_CONTROL_RUN:
            payment.start()
        payment.join()
    for _ in range(100 * HAS_REGRESSION):
        cluster.send_request("paid", "GET", "/orders/7100", session=7100)
    mismatch_count = cluster.finish_run()["poll"]["mismatch"]
    if not HAS_REGRESSION:
        return {"mismatch_count": 0}, {"mismatch_count": mismatch_count}
    return {"mismatch_count": 10, "gate": 1}, {
        "mismatch_count": mismatch_count,
        "gate": cluster.check_gate(),
    }


case.run_test(test_case)
