"""M1: a live run that starts behind calls a regression a `match`, and the gate passes.

Trigger:  No fault. `run start` begins at the newest snapshot, which is older than `max_lag`/8
(20 s here, 75 s by
          default; snapshots are 24 h apart by default). Staff marked a restaurant as busy after
          the snapshot, and for a busy restaurant the candidate stores a wrong delay.
          `--control` starts the run before the traffic.
Expected: The 12 orders are mismatches (they are among the route's first 256), or at least not
matches.
Actual:   12 matches, and `report --check` exits with 0. The report does not say that
verification was skipped.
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
    if IS_CONTROL_RUN:
        cluster.start_run()
    cluster.execute_sql("UPDATE restaurants SET is_busy = true")
    for order_id in range(7100, 7112):
        cluster.send_request("regressed", "POST", "/orders", {"order_id": order_id})
    if not IS_CONTROL_RUN:
        time.sleep(25)
        cluster.start_run()
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 regressed orders match, gate exit status 1",
        f"{outcomes['regressed']['match']} regressed orders match, gate exit status {gate_status}",
    )


case.run_test(test_case)
