"""CLOCKED-7: `test` fails a correct cache, because the pauses between captures do not pass.

Trigger: the candidate caches a price for 8 s on the monotonic clock. The price changes after one read, and the next
read follows 10 s later. Every read matches in the run.
Expected: `test` exits with 0.
Cause: `execute_sessions` passes no `release`, so each request advances the clock by one `call_window`, whatever the gap.
With --control, the cache's lifetime is 4 s, which is below `call_window`.
"""

import subprocess
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

LIFETIME_SECONDS = 4 if IS_CONTROL else 8
case = Case(
    policy="""
[inbound."GET /price"]
keep = ["response.price"]
[table.items]
keep = ["id", "price"]
""",
    schema="CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items VALUES (1, 850);",
    settings={"replay.candidate": '"v2"'},
)
cache = {"expires_at": 0.0}


@case.add_route("GET /price")
def get_price(request):
    if not request.is_regressed or time.monotonic() >= cache["expires_at"]:
        cache["price"] = request.execute_sql("SELECT price FROM items")[0]["price"]
        cache["expires_at"] = time.monotonic() + LIFETIME_SECONDS
    return {"price": cache["price"]}


def test_case(cluster):
    for index in range(4):
        time.sleep(10 * (index > 0))
        cluster.send_request("read", "GET", "/price", session="customer")
        statement = "UPDATE items SET price = price + 50"
        subprocess.run(["psql", "-qc", statement, cluster.database_url], check=True)
    run_outcomes = dict(cluster.replay_traffic("v2")["read"])
    print(cluster.run_command("export", "--sample", "1", "--output", "sample"))
    result = cluster.run_process("test", "sample")
    print(result.stdout)
    return (run_outcomes, result.returncode) == ({"match": 4}, 0), (
        f"expected: 4 matches in the run, test exits 0; actual: {run_outcomes}, exits {result.returncode}"
    )


case.run_test(test_case)
