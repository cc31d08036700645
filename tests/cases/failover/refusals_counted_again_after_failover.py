"""RECORD-17: after a worker failover, the report counts a session's earlier refused connections
again.

Trigger:  The first request of each of 10 sessions makes the candidate connect once to an
undeclared address. The worker
          is killed, and each session makes a second request, which connects nowhere.
          `--control` kills no worker.
Expected: The report counts 10 refusals, as it does although rounds execute these requests many
times.
Actual:   It counts 20.
"""

import contextlib
import json
import socket

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY);",
    worker_count=2,
    policy="""
[inbound."POST /orders"]
[inbound."GET /orders"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    if request.is_regressed:
        with contextlib.suppress(OSError):
            socket.create_connection(("127.0.0.1", 19999), timeout=1).close()
    return {}


@case.add_route("GET /orders")
def list_orders(request):
    return {}


def test_case(cluster):
    cluster.start_run()
    for session in range(7100, 7110):
        cluster.send_request("write", "POST", "/orders", session=session)
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node(
            "worker", next(name for name in cluster.workers if cluster.list_sandbox_processes(name))
        )
    for session in range(7100, 7110):
        cluster.send_request("read", "GET", "/orders", session=session)
    cluster.finish_run()
    refusals = json.loads(cluster.run_command("report", "--json"))["refusals"]
    print(refusals)
    return "10 refusals", f"{sum(refusal['count'] for refusal in refusals)} refusals"


case.run_test(test_case)
