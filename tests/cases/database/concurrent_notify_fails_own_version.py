"""GROUP-1: production's own version fails the gate if it executes NOTIFY statements concurrently.

Trigger:  eight clients pay orders. Each request executes `NOTIFY order_paid, 'ORDER_ID'`.
Expected: every request matches, and `report --check` exits with 0.
Actual:   it exits with 1: "the control executed database notify order_paid outside any request".
Cause:    the server logs a NOTIFY before its commit. `Listener::read_events`
          (crates/database/src/changes/listener.rs) reports one that has not arrived yet without its
          payload, and later discards the notification or reports it as well.
Control:  the service calls pg_notify.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

REQUEST_COUNT, CLIENT_COUNT = 600, 8
case = Case(
    schema="CREATE TABLE orders (order_id int PRIMARY KEY, status text);"
    "INSERT INTO orders SELECT generate_series(7000, 9999), 'open';",
    policy="""
[inbound."POST /payments"]
keep = ["request.order_id"]
[table.orders]
keep = ["order_id", "status"]
""",
    settings={"replay.candidate": '"v1"'},
    environment={
        "NOTIFY": "SELECT pg_notify('order_paid', %s)"
        if IS_CONTROL_RUN
        else "NOTIFY order_paid, %s"
    },
)


@case.add_route("POST /payments")
def pay_order(request):
    order_id = request.parse_json()["order_id"]
    statement = f"UPDATE orders SET status = 'paid' WHERE order_id = %s; {os.environ['NOTIFY']}"
    request.execute_sql(statement, order_id, str(order_id))
    return {}


def test_case(cluster):
    def send_payment(index):
        cluster.send_request("payment", "POST", "/payments", {"order_id": 7000 + index})
        time.sleep(0.03)

    cluster.start_run()
    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(send_payment, range(REQUEST_COUNT)))
    outcomes = dict(cluster.finish_run()["payment"])
    return (
        f"{ {'match': REQUEST_COUNT} }, gate exit status 0",
        f"{outcomes}, gate exit status {cluster.check_gate()}",
    )


case.run_test(test_case)
