"""RECHECK-4: a job that ends its transaction by closing its connection fails the gate against itself.

Trigger:  A job locks a row to keep other instances out, works for a second, and closes its own connection,
          which releases the lock. Its interval has jitter. The candidate is the control.
Expected: Every request matches, and `report --check` exits with 0.
Actual:   `report --check` exits with 1, for "a transaction left open by GET /menu".
Cause:    `has_unfinished_write` (`engine/open_writes.rs`) takes every disconnect in a transaction for a pool's idle
          timeout. The control is excused only if its job is in progress at the same response.
--control rolls back before it closes the connection.
Needs psycopg2.
"""

import contextlib
import os
import random
import sys
import threading
import time

import psycopg2

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    schema="CREATE TABLE locks (id int PRIMARY KEY); INSERT INTO locks VALUES (1);",
    policy="""
[inbound."GET /menu"]
[table.locks]
keep = ["id"]
""",
)


def run_job():
    while True:
        time.sleep(random.uniform(2, 4))
        with (
            contextlib.suppress(psycopg2.Error),
            contextlib.closing(psycopg2.connect(os.environ["DATABASE_URL"])) as connection,
        ):
            connection.cursor().execute("SELECT FROM locks FOR UPDATE SKIP LOCKED")
            time.sleep(1)
            if IS_CONTROL:
                connection.rollback()


@case.add_route("GET /menu")
def get_menu(request):
    time.sleep(0.2)
    return {}


def test_case(cluster):
    for _ in range(40):
        cluster.send_request("menu", "GET", "/menu")
    cluster.replay_traffic("v1")
    gate_status = cluster.check_gate()
    return gate_status == 0, f"expected: report --check exits 0; actual: it exits {gate_status}"


if sys.argv[1:2] == ["--serve"]:
    threading.Thread(target=run_job, daemon=True).start()
case.run_test(test_case)
