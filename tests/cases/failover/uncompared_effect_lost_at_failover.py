"""RECORD-8: a worker failover loses an uncompared effect that was already observed, so the gate
passes.

Trigger:  For one input, the candidate deletes a row 3.5 s after its response (`call_window` is
the default 5 s). The row shares no
          identifier with the request, and other requests are in progress, so it gets no owner.
          The worker is killed as soon as that request's verdict is committed. `--control` kills
          no worker.
Expected: The report lists the uncompared effect, and `report --check` exits with 1.
Actual:   It lists none, and exits with 0.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE dishes (id int PRIMARY KEY); INSERT INTO dishes VALUES (1), (2);",
    policy="""
[inbound."POST /menus"]
keep = ["request.mode"]
[inbound."GET /menus"]
[table.dishes]
keep = ["id"]
""",
    settings={"replay.call_window": '"5s"'},
    snapshot_method="copy",
    worker_count=2,
)


@case.add_route("POST /menus")
def publish_menu(request):
    if request.is_regressed and request.parse_json()["mode"] == 9:
        threading.Timer(3.5, request.execute_sql, ("DELETE FROM dishes WHERE id = 2",)).start()
    return {}


@case.add_route("GET /menus")
def list_menus(request):
    time.sleep(0.6)
    return {}


def send_reads(cluster, deadline):
    while time.monotonic() < deadline:
        cluster.send_request("read", "GET", "/menus")


def test_case(cluster):
    cluster.start_run()
    for _index in range(10):
        cluster.send_request("menu", "POST", "/menus", {"mode": 1})
    cluster.send_request("regressed", "POST", "/menus", {"mode": 9})
    readers = [
        threading.Thread(target=send_reads, args=(cluster, time.monotonic() + 6)) for _ in range(3)
    ]
    for reader in readers:
        reader.start()
        time.sleep(0.2)
    cluster.wait_for_verdicts(11)
    if not IS_CONTROL_RUN:
        cluster.stop_node(
            "worker", next(name for name in cluster.workers if cluster.list_sandbox_processes(name))
        )
    for reader in readers:
        reader.join()
    cluster.finish_run()
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)
