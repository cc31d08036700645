"""ENGINE-4: a rare path that only the candidate takes in a run fails the gate, although the control has it too.

Trigger:  both versions insert a review for one in 100 of a process's orders, each in another phase. Only the
          candidate's phase is among the run's 12 orders. On a second route, the control never inserts one.
Expected: the first route matches. The second has a `not_reproduced` verdict, and the gate fails.
Actual:   both routes have a `not_reproduced` verdict.
Cause:    the control gets about 30 executions to take the path.
Control:  the candidate has the control's phase on the first route.
"""

import collections

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

ORDER_COUNT, PERIOD = 12, 100
case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE reviews (order_id int);"
    "CREATE TABLE refunds (order_id int);",
    policy="""
shared.keep = ["request.order_id"]
inbound."POST /reviews" = {}
inbound."POST /refunds" = {}
table."*".keep = ["id", "order_id"]
""",
    settings={"replay.candidate": '"v2"'},
)
order_counts = collections.Counter()


@case.add_route("POST /{table}")
def create_order(request):
    table, order_id = request.path_parameters["table"], request.parse_json()["order_id"]
    order_counts[table] += 1
    phase = 90 if table == "reviews" else None
    if request.is_regressed and not (IS_CONTROL and table == "reviews"):
        phase = 10
    statement = f"INSERT INTO orders VALUES ({order_id:d})"
    if order_counts[table] % PERIOD == phase:
        statement += f"; INSERT INTO {table} VALUES ({order_id:d})"
    request.execute_sql(statement)
    return {}


def test_case(cluster):
    for index in range(2 * ORDER_COUNT):
        table = ["reviews", "refunds"][index // ORDER_COUNT]
        cluster.send_request(table, "POST", f"/{table}", {"order_id": 7300 + index})
    outcomes = {table: dict(counter) for table, counter in cluster.replay_traffic("v2").items()}
    exit_with_result(
        {
            "reviews": {"match": ORDER_COUNT},
            "refunds": {"match": ORDER_COUNT - 1, "inconclusive:not_reproduced": 1},
            "gate_exit_status": 1,
        },
        {**outcomes, "gate_exit_status": cluster.run_gate()},
    )


case.run_test(test_case)
