"""HISTORY-21: a dropped copy makes the session's next read a mismatch if production already has the candidate's table.

Trigger:  As in FAULT-14's script, but `order_totals` has been created in production ahead of the release, so the candidate
          needs no migration. Only the candidate writes and reads it. The copy of each session's second order is dropped.
Expected: No read is a mismatch, because the log has a gap in that session.
Actual:   Each read of the second order is a mismatch.
Cause:    `may_lack_value` (crates/replay/src/engine/request/unknown_rows.rs) uses the gap only for a table or a column
          that the change log lacks, although the session has shown that only the candidate writes this table.
Control:  The agent is not paused.
"""

import json
import signal
import time

from node_cluster import IS_CONTROL_RUN, Case

SESSIONS = range(71000, 71005)
# It exceeds `storage.closing_lag` plus `storage.max_closing_delay`.
PAUSE_SECONDS = 10
case = Case(
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, total_cents int);
CREATE TABLE order_totals (id int PRIMARY KEY, total_cents int);
""",
    policy="""
shared.keep = ["body.id", "body.total_cents"]
inbound."POST /orders" = {}
inbound."GET /orders/{id}".keep = ["path.id"]
table."*".keep = ["id", "total_cents"]
""",
    settings={
        "storage.max_closing_delay": '"2s"',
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
    for session in SESSIONS:
        cluster.send_request("read", "GET", f"/orders/{session + 1000}", session=session)
    outcomes = cluster.finish_run()
    print("dropped:", json.loads(cluster.run_command("ledger", "--json"))["cluster"]["dropped"])
    return "0 mismatches", f"{outcomes['read']['mismatch']} mismatches"


case.run_test(test_case)
