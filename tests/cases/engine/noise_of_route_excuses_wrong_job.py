"""ENGINE-14: a job's wrong value passes the gate if any route sets that column at random.

Trigger:  `POST /checkout` assigns one of three couriers at random. Every 2 s, a job gives each overdue order to the least
          busy courier. v2's job sorts the other way, and picks the busiest. Staff mark orders as overdue by SQL.
Expected: `report --check` exits with 1.
Actual:   Every request is a `match`, and `report --check` exits with 0.
Cause:    `Profile::record_variation` (`diff/src/profile/mod.rs`) also records each route's noise for effects without
          a route. `Comparator::pair_effects` (`diff/src/unowned.rs`) accepts any value of that set, and no
          further round tests it for a constant.
--control makes the checkout choose the courier by the order's ID.
Needs psycopg2.
"""

import os
import random
import sys
import threading
import time

import psycopg2

from cluster import IS_CONTROL, Request
from verdict_cluster import Case

case = Case(
    settings={"replay.candidate": '"v2"'},
    schema="""
CREATE TABLE couriers (id int PRIMARY KEY, open_count int);
INSERT INTO couriers VALUES (11, 0), (12, 5), (13, 40);
CREATE TABLE orders (id int PRIMARY KEY, courier_id int, state text);
INSERT INTO orders SELECT id, 12, 'new' FROM generate_series(5000, 5099) AS id;
""",
    policy="""
[inbound."POST /checkout"]
keep = ["request.order_id"]
[table.couriers]
keep = ["id", "open_count"]
[table.orders]
keep = ["id", "courier_id", "state"]
""",
)


def connect_database(url):
    connection = psycopg2.connect(url)
    connection.autocommit = True
    return connection.cursor()


def reassign_orders():
    cursor = connect_database(os.environ["DATABASE_URL"])
    direction = "DESC" if Request.is_regressed else "ASC"
    while True:
        time.sleep(2)
        cursor.execute(
            "UPDATE orders SET state = 'reassigned', courier_id ="
            f" (SELECT id FROM couriers ORDER BY open_count {direction} LIMIT 1) WHERE state = 'overdue'"
        )


@case.add_route("POST /checkout")
def create_order(request):
    order_id = request.parse_json()["order_id"]
    courier_id = 11 + (order_id % 3 if IS_CONTROL else random.randrange(3))
    request.execute_sql("INSERT INTO orders VALUES (%s, %s, 'new')", order_id, courier_id)
    return {}


def test_case(cluster):
    staff_cursor = connect_database(cluster.database_url)
    for index in range(100):
        if index >= 50 and index % 10 == 0:
            staff_cursor.execute(
                "UPDATE orders SET state = 'overdue' WHERE id = %s", [5000 + index]
            )
        cluster.send_request("checkout", "POST", "/checkout", {"order_id": 7300 + index})
        time.sleep(0.15)
    time.sleep(2)
    cluster.replay_traffic("v2")
    gate_status = cluster.check_gate()
    return gate_status == 1, f"expected: report --check exits 1; actual: it exits {gate_status}"


if sys.argv[1:2] == ["--serve"]:
    threading.Thread(target=reassign_orders, daemon=True).start()
case.run_test(test_case)
