"""CHECK-3: a candidate that fixes a crash of production's version fails the gate.

Trigger:  Production's version exits on an order with a quantity of 0, and is started again. The
          candidate answers 400. `--control` sends no such order.
Expected: That order is `production_failed`, the others match, and the gate passes.
Actual:   The gate fails, because the control executed `service exit process` outside any request.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, Response, is_listening, wait_until

case = Case(policy='[inbound."POST /orders"]\nkeep = ["request.quantity"]')


@case.add_route("POST /orders")
def create_order(request):
    if request.parse_json()["quantity"] > 0:
        return {}
    if not request.is_regressed:
        os._exit(1)
    return Response({}, 400)


def send_orders(cluster, count):
    for _ in range(count):
        cluster.send_request("order", "POST", "/orders", {"quantity": 1})
        time.sleep(0.02)


def crash_production(cluster):
    port = cluster.ports["service"]
    cluster.send_request("zero", "POST", "/orders", {"quantity": 0})
    wait_until(lambda: not is_listening(port), "the exit of production")
    command = [SYSTEM_PYTHON, "-B", "service/case.py", "--serve", str(port)]
    cluster.start_process(command)
    wait_until(lambda: is_listening(port), "the restart of production")


def test_case(cluster):
    cluster.start_run()
    send_orders(cluster, 20)
    if not IS_CONTROL_RUN:
        crash_production(cluster)
    send_orders(cluster, 20)
    cluster.finish_run()
    return "gate exit status 0", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)
