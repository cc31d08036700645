"""M3: a wrong row that is written 400 ms after the response is a `match`.

Trigger:  No fault. Every refund writes its row 400 ms after the response, and the candidate's
amount is wrong for one
          reason code. Each session first reads its order 10 times, so the order's ID is not a
          rare value. Other customers' requests are in progress all the time. `--control` omits
          the 10 reads.
Expected: Each wrong refund is a `mismatch`.
Actual:   They are matches.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    schema="CREATE TABLE refunds (order_id int PRIMARY KEY, amount_cents int);",
    policy="""
[inbound."POST /orders/{order_id}/refund"]
keep = ["path.order_id", "request.reason_code"]
[inbound."GET /orders/{order_id}"]
keep = ["path.order_id", "query.wait"]
[table.refunds]
keep = ["order_id", "amount_cents"]
""",
    settings={"replay.call_window": '"2s"'},
    snapshot_method="copy",
)


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    time.sleep(0.6 if request.query.get("wait") else 0)
    return {}


@case.add_route("POST /orders/{order_id}/refund")
def create_refund(request):
    amount_cents = 50 + (request.is_regressed and request.parse_json()["reason_code"] == 9)
    threading.Timer(
        0.4,
        request.execute_sql,
        ("INSERT INTO refunds VALUES (%s, %s)", request.path_parameters["order_id"], amount_cents),
    ).start()
    return Response({}, 202)


def send_slow_reads(cluster, is_finished):
    while not is_finished.is_set():
        cluster.send_request("other", "GET", "/orders/1?wait=1")


def test_case(cluster):
    cluster.start_run()
    is_finished = threading.Event()
    readers = [
        threading.Thread(target=send_slow_reads, args=(cluster, is_finished), daemon=True)
        for _ in range(3)
    ]
    for reader in readers:
        reader.start()
        time.sleep(0.3)
    for order_id in range(7100, 7112):
        label, reason_code = ("regressed", 9) if order_id % 3 == 0 else ("refund", 1)
        for _ in range(0 if IS_CONTROL_RUN else 10):
            cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
        cluster.send_request(
            label,
            "POST",
            f"/orders/{order_id}/refund",
            {"reason_code": reason_code},
            session=order_id,
        )
        time.sleep(0.7)
    time.sleep(2)
    is_finished.set()
    for reader in readers:
        reader.join()
    outcomes = cluster.finish_run()
    cluster.check_gate()
    return "0 wrong refunds match", f"{outcomes['regressed']['match']} wrong refunds match"


case.run_test(test_case)
