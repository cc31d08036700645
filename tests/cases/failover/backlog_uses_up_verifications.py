"""RECORD-5: after a live run has caught up, a route's first 256 verifications are gone although
none was executed.

Trigger:  No fault. `run start` begins at the newest snapshot, with a backlog of 300 correct
orders that is older than
          `max_lag`/8. After the run has caught up, staff mark a restaurant as busy, and for a
          busy restaurant the candidate stores a wrong delay. `--control` has a backlog of 10
          orders.
Expected: The 12 later orders are mismatches: the run does not lag, and no match of the route
has been executed again yet.
Actual:   They are matches (each has a chance of 1% to be verified), and `report --check` exits
with 0.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
    settings={"replay.max_lag": '"160s"'},
    schema="""
CREATE TABLE restaurants (id int PRIMARY KEY, is_busy bool);
INSERT INTO restaurants VALUES (1, false);
CREATE TABLE delays (order_id int PRIMARY KEY, minutes int);
""",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[table.restaurants]
keep = ["id", "is_busy"]
[table.delays]
keep = ["order_id", "minutes"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    if request.execute_sql("SELECT is_busy FROM restaurants")[0]["is_busy"]:
        request.execute_sql(
            "INSERT INTO delays VALUES (%s, %s)",
            request.parse_json()["order_id"],
            150 if request.is_regressed else 15,
        )
    return Response({}, 201)


def test_case(cluster):
    for order_id in range(8000, 8010 if IS_CONTROL_RUN else 8300):
        cluster.send_request("backlog", "POST", "/orders", {"order_id": order_id})
    time.sleep(25)
    cluster.start_run()
    cluster.wait_for_verdicts()
    cluster.execute_sql("UPDATE restaurants SET is_busy = true")
    for order_id in range(7100, 7112):
        cluster.send_request("regressed", "POST", "/orders", {"order_id": order_id})
    outcomes = cluster.finish_run()
    cluster.check_gate()
    return "0 regressed orders match", f"{outcomes['regressed']['match']} regressed orders match"


case.run_test(test_case)
