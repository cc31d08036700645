"""AUDIT-8: production's own version gets a concurrency regression if a call after the response has a shared value.

Trigger: `POST /sales` decrements the stock, and reports the remainder to a provider 50 ms after its
response. Two customers buy at about the same time, so each side may execute them in either order.
Candidate and control are the same program. With --control, the call precedes the response.
"""

import os
import random
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /sales"]
[outbound."POST /levels"]
keep = ["request.stock"]
[table.products]
keep = ["id", "stock"]
""",
    schema="""
CREATE TABLE products (id int PRIMARY KEY, stock int);
INSERT INTO products VALUES (1, 9000);
""",
    settings={"replay.candidate": '"v1"'},
    environment={"HAS_LATE_CALL": "" if IS_CONTROL_RUN else "1"},
)
case.provider_routes["POST /levels"] = lambda _: {}


@case.add_route("POST /sales")
def create_sale(request):
    time.sleep(random.uniform(0, 0.02))
    (row,) = request.execute_sql("UPDATE products SET stock = stock - 1 RETURNING stock")
    if os.environ["HAS_LATE_CALL"]:
        threading.Timer(0.05, request.call_provider, ("POST", "/levels", dict(row))).start()
    else:
        request.call_provider("POST", "/levels", dict(row))
    return {}


def test_case(cluster):
    cluster.start_run()
    for _ in range(120):
        thread = threading.Thread(target=cluster.send_request, args=("sale", "POST", "/sales", {}))
        thread.start()
        cluster.send_request("sale", "POST", "/sales", {})
        thread.join()
        time.sleep(0.2)
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
