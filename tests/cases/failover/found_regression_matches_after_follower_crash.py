"""RECORD-18: after a crash of the snapshot node, a regression that the run has already found is
a `match` again.

Trigger:  Staff marked a restaurant as busy after the snapshot, and for a busy restaurant the
candidate stores a wrong delay.
          Three orders are mismatches, found by verification. Then the snapshot node is killed,
          and 10 further orders arrive.
          `--control` kills nothing.
Expected: No match: "once that has found a mismatch, all of the route's requests are suspects",
and a suspect that cannot be
          executed on production's rows is inconclusive.
Actual:   10 matches.
"""

from node_cluster import IS_CONTROL_RUN, Case, Response

case = Case(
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
    # A worker waits this long for another snapshot node to continue the change log.
    settings={"replay.max_lag": '"45s"'},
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
    cluster.start_run()
    cluster.execute_sql("UPDATE restaurants SET is_busy = true")
    for order_id in range(7000, 7003):
        cluster.send_request("before", "POST", "/orders", {"order_id": order_id})
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("snapshot")
    for order_id in range(7100, 7110):
        cluster.send_request("after", "POST", "/orders", {"order_id": order_id})
    return (
        "0 regressed orders match",
        f"{cluster.finish_run()['after']['match']} regressed orders match",
    )


case.run_test(test_case)
