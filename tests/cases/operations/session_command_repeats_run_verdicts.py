"""`shadowtee replay --session-key` gives a session the verdicts that its run gave it.

Trigger:  another writer changes a price between two reads of the session. v2 adds one to a price
          above 500, and prints a line.
Expected: the command shows a match and then a mismatch, and the candidate's output.
"""

import json

from cluster import Request, Response
from user_cluster import Case, UserCluster, exit_with_result

case = Case(
    'inbound."GET /price".keep = ["response.price"]\ntable.items.keep = ["id", "price"]',
    settings={"replay.candidate": '"v2"'},
    schema="CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items VALUES (1, 500);",
)


@case.add_route("GET /price")
def get_price(request: Request) -> Response:
    price = request.execute_sql("SELECT price FROM items")[0]["price"]
    if request.is_regressed and price > 500:
        print("adding a fee", flush=True)
        price += 1
    return Response({"price": price})


def test_case(cluster: UserCluster) -> None:
    cluster.send_request("read", "GET", "/price", session="customer")
    cluster.execute_sql("UPDATE items SET price = 700")
    cluster.send_request("read", "GET", "/price", session="customer")
    cluster.replay_traffic("v2")
    run_verdicts = [it["verdict"] for it in sorted(cluster.verdicts, key=lambda it: it["time"])]
    result = cluster.run_process("replay", "--session-key", "customer", "--json")
    verdicts = [json.loads(line)["verdict"]["kind"] for line in result.stdout.splitlines()]
    has_output = any(
        line.startswith("candidate:") and "adding a fee" in line
        for line in result.stderr.splitlines()
    )
    expected = ["match", "mismatch"]
    exit_with_result([expected, expected, True], [run_verdicts, verdicts, has_output])


case.run_test(test_case)
