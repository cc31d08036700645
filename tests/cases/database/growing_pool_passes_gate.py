"""The check of MUTANT-11 must not blame a larger pool that fills slowly.

v1 has one connection. v2 opens another one in each request until it has 40, and then uses them in turn.
Expected: every request matches, and the gate passes.
"""

import collections
import os

from store_fixture import create_case, run_case
from user_cluster import exit_with_result

# isort: split
import psycopg

REQUEST_COUNT = 60
case = create_case(
    'inbound."POST /balances".keep = ["body.id", "body.balance"]\ntable.accounts.keep = ["*"]',
    schema="create table accounts as select id, 3 * id as balance from generate_series(1, 200) id",
)
connections = collections.deque()


@case.add_route("POST /balances")
def read_balance(request):
    if len(connections) < (40 if request.is_regressed else 1):
        connections.append(psycopg.connect(os.environ["DATABASE_URL"], autocommit=True))
    connections.rotate()
    query = "select balance from accounts where id = %s"
    [balance] = connections[0].execute(query, [request.parse_json()["id"]]).fetchone()
    return {"balance": balance}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        cluster.send_request("read", "POST", "/balances", {"id": 1 + index})
    outcomes = dict(cluster.replay_traffic("v2")["read"])
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, cluster.run_gate()))


run_case(case, test_case)
