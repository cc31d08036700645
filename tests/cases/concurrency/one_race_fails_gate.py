"""CHECK-1: one harmless race on a row makes production's own version a concurrency regression.

Trigger:  Each rating atomically updates a restaurant's moving average. Two early ratings
          arrive together, and the others one at a time. Production's own version is the
          candidate, and the range is replayed until the gate fails, at most 12 times. `--control`
          sends those two one at a time too.
Expected: The gate passes each time.
Actual:   Every request is a `match`, and the gate fails for a concurrency regression.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

LATER_COUNT = 40
MAX_RUN_COUNT = 12
case = Case(
    schema="""
CREATE TABLE restaurants (id int PRIMARY KEY, rating float8);
INSERT INTO restaurants VALUES (1, 3);
""",
    policy="""
[inbound."POST /ratings"]
keep = ["request.stars"]
[table.restaurants]
keep = ["id", "rating"]
""",
    settings={"replay.candidate": '"v1"'},
)


@case.add_route("POST /ratings")
def add_rating(request):
    # The latency of a service varies.
    time.sleep(random.uniform(0, 0.03))
    request.execute_sql(
        "UPDATE restaurants SET rating = rating * 0.95 + %s * 0.05", request.parse_json()["stars"]
    )
    return {}


def test_case(cluster):
    def send_rating(stars):
        cluster.send_request("rating", "POST", "/ratings", {"stars": stars})
        time.sleep(0.2)

    cluster.start_run()
    send_rating(3)
    with ThreadPoolExecutor(1 if IS_CONTROL_RUN else 2) as executor:
        list(executor.map(send_rating, [1, 5]))
    for index in range(LATER_COUNT):
        send_rating(1 + index % 5)
    cluster.finish_run()
    gate_statuses = [cluster.check_gate()]
    while len(gate_statuses) < MAX_RUN_COUNT and not any(gate_statuses):
        cluster.start_run("--range-of", "1", "--wait")
        cluster.count_outcomes()
        gate_statuses.append(cluster.check_gate())
    return [0] * len(gate_statuses), gate_statuses


case.run_test(test_case)
