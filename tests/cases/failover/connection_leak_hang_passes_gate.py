"""TRACE-1: a candidate that leaks database connections until it hangs passes the gate.

Trigger:  The service has a pool of 20 connections. The candidate does not return its connection
          when it answers 404, so after 20 such requests it answers nothing at all. `--control`
          leaves the leak out.
Expected: The gate fails. The worker had to restart the candidate repeatedly and never the control,
          and the report shows that a large share of the candidate's requests got no response.
Actual:   Every request is a `match`, and `report --check` exits with 0.
"""

import os
import queue
import time

from node_cluster import IS_CONTROL_RUN, Case, Response

POOL_SIZE = 20
SESSION_COUNT = 70
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 1000);
INSERT INTO accounts SELECT generate_series(1000, 1999);
""",
    policy="""
[inbound."GET /accounts/{account_id}"]
keep = ["path.account_id", "response.balance"]
[table.accounts]
keep = ["id", "balance"]
""",
    settings={"replay.request_timeout": '"2s"'},
    environment={"HAS_LEAK": "" if IS_CONTROL_RUN else "1"},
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
    if row or not (request.is_regressed and os.environ["HAS_LEAK"]):
        connection_pool.put(connection)
    return {"balance": row[0]} if row else Response({}, 404)


def test_case(cluster):
    cluster.start_run()
    for index in range(SESSION_COUNT):
        cluster.send_request("missing", "GET", f"/accounts/{9000 + index}", session=index + 1)
        cluster.send_request("found", "GET", f"/accounts/{1000 + index}", session=index + 1)
        time.sleep(0.1)
    cluster.finish_run()
    restart_count = cluster.read_node_output("worker", "worker-1").count("restarting the candidate")
    print(f"the worker restarted the candidate {restart_count} times")
    print(*(line for line in cluster.run_command("report").splitlines() if "% / " in line))
    return (
        f"gate exit status {0 if IS_CONTROL_RUN else 1}",
        f"gate exit status {cluster.check_gate()}",
    )


case.run_test(test_case)
