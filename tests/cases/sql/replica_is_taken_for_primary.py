"""SQL-11: libpq's `target_session_attrs` takes a replica address for the primary.

Trigger:  The candidate lists the replica and then the primary in one connection string, with
          `target_session_attrs=read-write`, and writes a row. It reads with `target_session_attrs=standby`.
Expected: Every request matches, and `report --check` exits with 0.
Actual:   libpq chooses the replica address for the write, so every request is a mismatch.
Cause:    A state server reports `in_hot_standby = off` on every connection.
Control:  The candidate has only the primary's address.
Needs:    psycopg2.
"""

import contextlib
import json
import os

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

REPLICA_HOST, REPLICA_PORT = "replica.test", 5432
REQUEST_COUNT = 10
case = DatabaseCase(
    schema="CREATE TABLE orders (id int PRIMARY KEY);",
    policy="""
shared.keep = ["header.x-request-id", "body.order_id"]
inbound."POST /orders" = {}
table.orders.keep = ["id"]
""",
    settings={
        "replay.candidate": '"v2"',
        "database.replica_addresses": json.dumps([f"{REPLICA_HOST}:{REPLICA_PORT}"]),
    },
)


@case.add_route("POST /orders")
def create_order(request):
    import psycopg2.extensions

    order_id = request.parse_json()["order_id"]
    for target, statement in [
        ("read-write", "INSERT INTO orders VALUES (%s)"),
        ("standby", "SELECT FROM orders WHERE id = %s"),
    ]:
        options = psycopg2.extensions.parse_dsn(os.environ["DATABASE_URL"])
        if request.is_regressed and not IS_CONTROL:
            options["host"] = f"{REPLICA_HOST},{options['host']}"
            options["port"] = f"{REPLICA_PORT},{options.get('port', 5432)}"
            options["target_session_attrs"] = target
        with contextlib.closing(psycopg2.connect(**options)) as connection:
            connection.autocommit = True
            connection.cursor().execute(statement, [order_id])
    return {}


def test_case(cluster):
    for order_id in range(7100, 7100 + REQUEST_COUNT):
        cluster.send_request("write", "POST", "/orders", {"order_id": order_id})
    outcomes = dict(cluster.replay_traffic("v2")["write"])
    actual, expected = (outcomes, cluster.check_gate()[0]), ({"match": REQUEST_COUNT}, 0)
    return actual == expected, f"expected: {expected}; actual: {actual}"


case.run_test(test_case)
