"""USER-10: REPLAY-4, false mismatch: the clock that stands still during an execution alone
makes a correct candidate fail.

Trigger: the candidate adds a log line with the throughput of its work, `item_count /
(time.time() - start)`, around 20 ms of real work. On a real clock, and in the concurrent
replay, it answers exactly as production does.
Expected: every request is a match (or at worst inconclusive), and `report --check` exits with
0.
Actual: every request is a mismatch (status 500 from a division by zero), and `report --check`
exits with 1.
--control: the candidate measures with `time.monotonic()`.
"""

import collections
import time

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    schema="CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 50);",
    policy="""
[inbound."GET /items/count"]
keep = ["response.count"]
[table.items]
keep = ["id"]
""",
)
read_clock = time.monotonic if IS_CONTROL else time.time


@case.add_route("GET /items/count")
def count_items(request):
    start_time = read_clock()
    item_count = len(request.execute_sql("SELECT id FROM items"))
    time.sleep(0.02)
    if request.is_regressed:
        print(f"read {item_count / (read_clock() - start_time):.0f} items/s")
    return {"count": item_count}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("count", "GET", "/items/count")
    outcomes = sum(cluster.replay_traffic("v2").values(), collections.Counter())
    exit_with_result({"mismatch": 0}, {"mismatch": outcomes["mismatch"]})


case.run_test(test_case)
