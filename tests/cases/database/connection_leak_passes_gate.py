"""MUTANT-11: a candidate that leaks a database connection in each request passes the gate.

Trigger: v2 creates a psycopg pool in each request and never closes it. Outside the sandbox, it exhausts
PostgreSQL's default 100 connections, and answers 500 from then on. With --control, v2 takes connections from
one pool and does not return them.
Expected: the gate fails.
Actual: all 150 requests match, and the gate passes, although the report shows the candidate's connections.
Cause: the state server has a higher `max_connections` than production, and no metric of the gate (docs/cost.md) covers
the connections that a side keeps open.
"""

import collections
import os
import subprocess

import cluster
from case_support import allocate_port
from store_fixture import IS_SERVICE, create_case, run_case
from user_cluster import exit_with_result

# isort: split
from psycopg_pool import ConnectionPool

REQUEST_COUNT = 150
case = create_case(
    'inbound."POST /balances".keep = ["body.id", "body.balance"]\ntable.accounts.keep = ["*"]',
    schema="create table accounts as select id, 3 * id as balance from generate_series(1, 200) id",
    settings={"replay.candidate": '"v2"'},
)
pools = []


def create_pool():
    pools.append(ConnectionPool(os.environ["DATABASE_URL"], min_size=1, timeout=0.5, open=True))
    return pools[-1]


shared_pool = create_pool() if IS_SERVICE else None


@case.add_route("POST /balances")
def read_balance(request):
    pool = create_pool() if request.is_regressed and not cluster.IS_CONTROL else shared_pool
    connection = pool.getconn()
    with connection.transaction():
        query = "select balance from accounts where id = %s"
        [balance] = connection.execute(query, [request.parse_json()["id"]]).fetchone()
    if not (request.is_regressed and cluster.IS_CONTROL):
        pool.putconn(connection)
    return {"balance": balance}


def count_real_statuses(running_cluster):
    port = allocate_port()
    environment = {
        **case.environment,
        "SERVICE_VERSION": "v2",
        "DATABASE_URL": running_cluster.database_url,
    }
    script = running_cluster.directory / "service/case.py"
    command = [cluster.SYSTEM_PYTHON, "-B", script, "--serve", str(port)]
    running_cluster.start_process(command, env=environment, stderr=subprocess.DEVNULL)
    cluster.wait_until(lambda: cluster.is_listening(port), "v2 outside the sandbox")
    responses = [cluster.send_request(port, "POST", "/balances", {"id": 1}) for _ in range(105)]
    return dict(collections.Counter(it.status for it in responses))


def test_case(running_cluster):
    for index in range(12 if cluster.IS_CONTROL else REQUEST_COUNT):
        assert (
            running_cluster.send_request("read", "POST", "/balances", {"id": 1 + index}).status
            == 200
        )
    running_cluster.replay_traffic("v2")
    report = running_cluster.run_command("report")
    print(report[report.find("Database connections") :][:200])
    gate_status = running_cluster.run_gate()
    print(f"statuses of v2 on production's database: {count_real_statuses(running_cluster)}")
    exit_with_result(1, gate_status)


run_case(case, test_case)
