"""CLOCKPATCH-1: a session must read the wrong time that its candidate has stored.

Trigger:  The service stores a due time, which it computes from the clock. The candidate's is an hour later.
Expected: The write and each read of the session are mismatches. Production's own version matches.
Actual:   The reads match.
Cause:    The patch replaced the control's time, and production's row has another one.
Control:  The due time follows from a constant.
"""

import datetime
import os

from node_cluster import IS_CONTROL_RUN, Case

ORDER_IDS = range(71000, 71003)

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, due_at timestamptz, due_ms bigint);",
    policy="""
inbound."PUT /orders/{id}".keep = ["path.id"]
inbound."GET /orders/{id}/{column}".keep = ["path.id", "path.column", "response.due"]
table.orders.keep = ["id", "due_at", "due_ms"]
""",
    environment={"IS_CONSTANT": "1" if IS_CONTROL_RUN else ""},
)


@case.add_route("PUT /orders/{id}")
def store_order(request):
    now = datetime.datetime.now(datetime.UTC)
    start = now.replace(minute=0, second=0, microsecond=0) if os.environ["IS_CONSTANT"] else now
    due_at = start + datetime.timedelta(hours=3 + request.is_regressed)
    request.execute_sql(
        "INSERT INTO orders VALUES (%s, %s, %s) ON CONFLICT (id)"
        " DO UPDATE SET due_at = excluded.due_at, due_ms = excluded.due_ms",
        *(request.path_parameters["id"], due_at, int(due_at.timestamp() * 1000)),
    )
    return {}


@case.add_route("GET /orders/{id}/{column}")
def get_order(request):
    [row] = request.execute_sql("SELECT * FROM orders WHERE id = %s", request.path_parameters["id"])
    return {"due": str(row[request.path_parameters["column"]])}


def test_case(cluster):
    cluster.start_run()
    for order_id in [*ORDER_IDS] * 2:
        cluster.send_request("write", "PUT", f"/orders/{order_id}", session=order_id)
        for column in ("due_at", "due_ms"):
            cluster.send_request(column, "GET", f"/orders/{order_id}/{column}", session=order_id)
    actual = [cluster.finish_run()]
    cluster.start_run("--range-of", "1", "--candidate", "v1", "--wait")
    actual.append(cluster.count_outcomes())
    expected = [
        {label: {outcome: 2 * len(ORDER_IDS)} for label in ("write", "due_at", "due_ms")}
        for outcome in ("mismatch", "match")
    ]
    return expected, [{label: dict(it[label]) for label in it} for it in actual]


case.run_test(test_case)
