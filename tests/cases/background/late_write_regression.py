"""A row that is written 150 ms after the response has a wrong amount. Its order_id is the
request's."""

import threading
import time

from cluster import Case, Response

case = Case(
    schema="CREATE TABLE refunds (id serial PRIMARY KEY, order_id int, amount int);",
    policy="""
[inbound."POST /refunds"]
keep = ["request.order_id"]
[table.refunds]
keep = ["id", "order_id", "amount"]
""",
)


@case.add_route("POST /refunds")
def create_refund(request):
    parameters = (request.parse_json()["order_id"], 500 + request.is_regressed)
    threading.Timer(
        0.15,
        request.execute_sql,
        ("INSERT INTO refunds (order_id, amount) VALUES (%s, %s)", *parameters),
    ).start()
    return Response({}, 202)


def test_case(cluster):
    for order_id in range(7100, 7110):
        cluster.send_request("refund", "POST", "/refunds", {"order_id": order_id})
        time.sleep(0.3)
    cluster.check_verdicts(["refund"])


case.run_test(test_case)
