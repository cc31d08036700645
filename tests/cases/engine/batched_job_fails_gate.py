"""ENGINE-8: a correct candidate whose job commits once for each batch fails the gate.

Trigger:  A job confirms new orders every 2 s. v1 commits each order separately. v2 confirms the same orders with
          one UPDATE, so the net change of each row is the same. The traffic has checkouts and reads.
Expected: Every request matches, and `report --check` exits with 0.
Actual:   `report --check` exits with 1, for `unowned_rows` of both sides.
Cause:    `pair_timer_effects` (`engine/timer_effects.rs`) pairs a job's effects transaction by transaction, through
          `Comparator::pair_effects` (`diff/src/unowned.rs`). One transaction with n rows has no counterpart among n
          transactions with one row.
--control makes v2 commit each order separately too.
Needs psycopg2.
"""

import os
import sys
import threading
import time

import psycopg2

from cluster import IS_CONTROL, Request
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE orders (id int PRIMARY KEY, state text);",
    policy="""
[inbound."POST /checkout"]
keep = ["request.order_id"]
[inbound."GET /menu"]
[table.orders]
keep = ["id", "state"]
""",
)


def confirm_orders():
    connection = psycopg2.connect(os.environ["DATABASE_URL"])
    connection.autocommit = True
    cursor = connection.cursor()
    while True:
        time.sleep(2)
        if Request.is_regressed and not IS_CONTROL:
            cursor.execute("UPDATE orders SET state = 'confirmed' WHERE state = 'new'")
            continue
        cursor.execute("SELECT id FROM orders WHERE state = 'new' ORDER BY id")
        for row in cursor.fetchall():
            cursor.execute("UPDATE orders SET state = 'confirmed' WHERE id = %s", row)


@case.add_route("POST /checkout")
def create_order(request):
    request.execute_sql("INSERT INTO orders VALUES (%s, 'new')", request.parse_json()["order_id"])
    return {}


@case.add_route("GET /menu")
def get_menu(request):
    return {}


def test_case(cluster):
    for order_id in range(7300, 7340):
        cluster.send_request("checkout", "POST", "/checkout", {"order_id": order_id})
        cluster.send_request("menu", "GET", "/menu")
        time.sleep(0.2)
    time.sleep(2)
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    return gate_status == 0, f"expected: report --check exits 0; actual: it exits {gate_status}"


if sys.argv[1:2] == ["--serve"]:
    threading.Thread(target=confirm_orders, daemon=True).start()
case.run_test(test_case)
