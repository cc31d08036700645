"""HISTORY-20: a dropped recording makes the session's next read of an added table a mismatch.

Trigger:  The candidate's migration adds and backfills `order_totals`, which it fills with each order and reads by key.
          That is correct. Each order is first charged at a provider. Each session creates two orders. The recorder's
          agent is paused during the second, so that its call is dropped as `late`. The session then reads that order,
          before and after a restart of the worker.
Expected: No read is a mismatch. docs/replay.md says that a side which may have lacked an input is not blamed.
Actual:   The second order is `incomplete_recording`, and neither side writes it. Production's rows have it, the
          candidate's table lacks it, and each read is a mismatch.
Cause:    `carry_incomplete_recording` (crates/replay/src/engine/request.rs) marks the session only if the sides differ.
          A dropped call leaves no gap, so `may_lack_value` (request/unknown_rows.rs) assumes that no row is missing.
Control:  The agent is not paused.
"""

import json
import signal
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, Response

SESSIONS = range(71000, 71005)
# It exceeds `storage.closing_lag` plus `storage.max_closing_delay`.
PAUSE_SECONDS = 10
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
outbound."POST /charges" = {}
inbound."GET /orders/{id}".keep = ["path.id"]
table.orders.keep = ["id", "total_cents"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "storage.max_closing_delay": '"2s"',
        "compare.rule": '[{ action = "accept", field = "*order_totals*", reason = "A new table" }]',
    },
    # The recorder uses the agent of gateway-1.
    gateway_count=2,
)


@case.add_route("POST /orders")
def create_order(request):
    if request.call_provider("POST", "/charges", request.parse_json()).status != 200:
        return Response({}, 502)
    tables = ["orders", "order_totals"][: 1 + request.is_regressed]
    order_id = int(request.parse_json()["id"])
    request.execute_sql(";".join(f"INSERT INTO {name} VALUES ({order_id}, 850)" for name in tables))
    return {}


@case.add_provider_route("POST /charges")
def create_charge(request):
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    table = "order_totals" if request.is_regressed else "orders"
    statement = f"SELECT max(total_cents) AS total_cents FROM {table} WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def create_orders(cluster, id_offset):
    for session in SESSIONS:
        cluster.send_request(
            "write",
            "POST",
            "/orders",
            {"id": session + id_offset},
            session=session,
            gateway="gateway-2",
        )


def read_orders(cluster):
    for session in SESSIONS:
        cluster.send_request(
            "read", "GET", f"/orders/{session + 1000}", session=session, gateway="gateway-2"
        )


def test_case(cluster):
    cluster.start_run()
    create_orders(cluster, 0)
    cluster.wait_for_verdicts()
    agent = cluster.nodes["agent", "gateway-1"]
    if not IS_CONTROL_RUN:
        agent.send_signal(signal.SIGSTOP)
    create_orders(cluster, 1000)
    time.sleep(PAUSE_SECONDS)
    agent.send_signal(signal.SIGCONT)
    time.sleep(3)
    read_orders(cluster)
    cluster.wait_for_verdicts()
    cluster.stop_node("worker", "worker-1")
    cluster.start_node("worker", "worker-1")
    read_orders(cluster)
    outcomes = cluster.finish_run()
    print(
        "dropped:",
        json.loads(cluster.run_command("ledger", "--json"))["cluster"]["calls"]["dropped"],
    )
    return "0 mismatches", f"{outcomes['read']['mismatch']} mismatches"


case.run_test(test_case)
