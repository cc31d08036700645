"""HISTORY-25: a session that was shed resumes after a worker's restart, and the candidate is blamed for its shed writes.

Trigger:  The candidate's migration adds and backfills `order_totals`, which it fills with each order and reads by key.
          That is correct. Each session creates two orders. The run falls more than 3/2 of `max_lag` behind before the
          second, which is dropped as `shadow_lag`. The worker restarts, and the session reads the second order.
Expected: No read is a mismatch. docs/replay.md says that whole sessions are dropped.
Actual:   The session continues without the candidate's shed write, and each read is a mismatch.
Cause:    `Session::drop_reason` is only in memory. `fetch_committed` (crates/replay/src/engine/differences/fetch.rs)
          treats an earlier request without a verdict like one without differences, and sets no gap.
Control:  The worker keeps running, so the reads are dropped too.
"""

import json
import signal
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, send_signal, wait_until

SESSIONS = range(71000, 71005)
MAX_LAG_SECONDS, PAUSE_SECONDS = 10, 24
MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute(
        "CREATE TABLE order_totals (id int PRIMARY KEY, total_cents int);"
        "INSERT INTO order_totals SELECT id, total_cents FROM orders")
"""
case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, total_cents int);",
    policy="""
shared.keep = ["body.id", "body.total_cents"]
inbound."POST /orders" = {}
inbound."GET /orders/{id}".keep = ["path.id"]
table.orders.keep = ["id", "total_cents"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "replay.max_lag": f'"{MAX_LAG_SECONDS}s"',
        "compare.rule": '[{ action = "accept", field = "*order_totals*", reason = "A new table" }]',
    },
)


@case.add_route("POST /orders")
def create_order(request):
    tables = ["orders", "order_totals"][: 1 + request.is_regressed]
    order_id = int(request.parse_json()["id"])
    request.execute_sql(";".join(f"INSERT INTO {name} VALUES ({order_id}, 850)" for name in tables))
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    table = "order_totals" if request.is_regressed else "orders"
    statement = f"SELECT max(total_cents) AS total_cents FROM {table} WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def create_orders(cluster, id_offset):
    for session in SESSIONS:
        cluster.send_request(
            "write", "POST", "/orders", {"id": session + id_offset}, session=session
        )


def count_shed_requests(cluster):
    return json.loads(cluster.run_command("ledger", "--json"))["runs"]["1"]["dropped"].get(
        "shadow_lag", 0
    )


def test_case(cluster):
    cluster.start_run()
    create_orders(cluster, 0)
    cluster.wait_for_verdicts()
    # Each second order waits behind its session's read, which the paused services do not answer.
    service_ids = [
        it.process_id
        for it in cluster.list_sandbox_processes()
        if it.command.startswith(SYSTEM_PYTHON)
    ]
    send_signal(service_ids, signal.SIGSTOP)
    for session in SESSIONS:
        cluster.send_request("slow_read", "GET", f"/orders/{session}", session=session)
    create_orders(cluster, 1000)
    time.sleep(PAUSE_SECONDS)
    send_signal(service_ids, signal.SIGCONT)
    wait_until(lambda: count_shed_requests(cluster) >= len(SESSIONS), "the shed requests", 60, 0.5)
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1", signal.SIGTERM)
        cluster.start_node("worker", "worker-1")
        # The reads must not be shed while the sandboxes start.
        time.sleep(8)
        cluster.wait_until_replaying()
    for session in SESSIONS:
        cluster.send_request("read", "GET", f"/orders/{session + 1000}", session=session)
    outcomes = cluster.finish_run()
    print("shed:", count_shed_requests(cluster))
    return "0 mismatches", f"{outcomes['read']['mismatch']} mismatches"


case.run_test(test_case)
