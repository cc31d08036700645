"""CHECK-5: a candidate that leaks connections until a route hangs passes the gate, if another answers.

Trigger:  As in connection_leak_hang_passes_gate.py, but customers also read a menu, which needs no
          connection. `--control` sends no such request.
Expected: The gate fails, since two thirds of the route's requests got no response from the candidate.
Actual:   Every request is a `match`, and `report --check` exits with 0.
"""

import os
import queue
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

POOL_SIZE = 20
SESSION_COUNT = 40
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 1000);
INSERT INTO accounts SELECT generate_series(1000, 1999);
""",
    policy="""
[inbound."GET /accounts/{account_id}"]
keep = ["path.account_id", "response.balance"]
[inbound."GET /menu"]
[table.accounts]
keep = ["id", "balance"]
""",
    settings={"replay.request_timeout": '"2s"', "compare.gate.optional_routes": '["GET /menu"]'},
)
connection_pool = queue.LifoQueue()
for _ in range(POOL_SIZE):
    connection_pool.put(None)


@case.add_route("GET /accounts/{account_id}")
def get_account(request):
    import psycopg2

    connection = connection_pool.get() or psycopg2.connect(os.environ["DATABASE_URL"])
    with connection, connection.cursor() as cursor:
        account_id = request.path_parameters["account_id"]
        cursor.execute("SELECT balance FROM accounts WHERE id = %s", [account_id])
        row = cursor.fetchone()
    if row or not request.is_regressed:
        connection_pool.put(connection)
    return {"balance": row[0]} if row else Response({}, 404)


@case.add_route("GET /menu")
def get_menu(request):
    return {}


def read_menu(cluster):
    if not IS_CONTROL_RUN:
        cluster.send_request("menu", "GET", "/menu")


def test_case(cluster):
    cluster.start_run()
    for index in range(SESSION_COUNT):
        cluster.send_request("missing", "GET", f"/accounts/{9000 + index}")
        time.sleep(0.1)
        read_menu(cluster)
        if index >= POOL_SIZE:
            cluster.send_request("found", "GET", f"/accounts/{1000 + index}")
            time.sleep(0.3)
    for _ in range(30):
        read_menu(cluster)
        time.sleep(0.1)
    cluster.finish_run()
    print(*(line for line in cluster.run_command("report").splitlines() if "% / " in line))
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)
