"""LEDGER-5: after a worker's restart, the requests that rebuild a session excuse a wrong write.

Trigger: a refund adds its fee to a total 2 s after the response, and the candidate adds a wrong fee.
The row shares no value with the request. Its session has made reads before. The worker is killed and
restarted after their verdicts, and before the refund. With --control, it keeps running.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    snapshot_method="copy",
    settings={"replay.call_window": '"3s"'},
    schema="""
CREATE TABLE fee_totals (id int PRIMARY KEY, amount int);
INSERT INTO fee_totals VALUES (1, 0);
""",
    policy="""
[inbound."GET /orders"]
[inbound."POST /refunds"]
keep = ["request.has_fee"]
[table.fee_totals]
keep = ["id", "amount"]
""",
)
case.add_route("GET /orders")(lambda request: {})


@case.add_route("POST /refunds")
def create_refund(request):
    if request.parse_json()["has_fee"]:
        statement = "UPDATE fee_totals SET amount = amount + %s"
        fee = 7 if request.is_regressed else 5
        threading.Timer(2, request.execute_sql, (statement, fee)).start()
    return {}


def test_case(cluster):
    cluster.start_run()
    for _ in range(10):
        cluster.send_request("read", "GET", "/orders", session="support")
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    cluster.send_request("wrong", "POST", "/refunds", {"has_fee": True}, session="support")
    time.sleep(0.5)
    for _ in range(10):
        cluster.send_request("free", "POST", "/refunds", {"has_fee": False})
    cluster.finish_run()
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
