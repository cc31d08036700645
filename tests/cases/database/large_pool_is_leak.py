"""AFTER-4: a bounded pool of over 100 connections is a leak, although production's server allows 500.

Trigger: v2 keeps a connection in each of its 120 workers, which get requests in turn. With --control, it has 40.
Expected: every request matches, and the gate passes.
Cause: `LEAKED_CONNECTION_COUNT` (replay/src/engine/costs/connection_leaks.rs) ignores production's `max_connections`.
"""

import collections
import os

from cluster import IS_CONTROL
from store_fixture import create_case, run_case
from user_cluster import UserCluster, exit_with_result

# isort: split
import psycopg

REQUEST_COUNT, POOL_SIZE = 30, 40 if IS_CONTROL else 120
case = create_case(
    'inbound."POST /balances".keep = ["body.id", "body.balance"]\ntable.accounts.keep = ["*"]',
    schema="create table accounts as select id, 3 * id as balance from generate_series(1, 200) id",
    settings={"replay.candidate": '"v2"'},
)
UserCluster.server_arguments += ("-c", "max_connections=500")
connections = collections.deque()


@case.add_route("POST /balances")
def read_balance(request):
    if len(connections) < (POOL_SIZE if request.is_regressed else 1):
        connections.append(psycopg.connect(os.environ["DATABASE_URL"], autocommit=True))
    connections.rotate()
    query = "select balance from accounts where id = %s"
    [balance] = connections[0].execute(query, [request.parse_json()["id"]]).fetchone()
    return {"balance": balance}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        cluster.send_request("read", "POST", "/balances", {"id": 1 + index})
    outcomes = dict(cluster.replay_traffic("v2")["read"])
    report = cluster.run_command("report", "--check")
    print(report[report.find("Release gate") :])
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, cluster.run_gate()))


run_case(case, test_case)
