"""LIMIT-11: a stalled change log stops verdicts for `max_lag`, 10 minutes by default.

Trigger:  the snapshot node is down, and a request reads a row that has not changed.
Expected: it gets a verdict within a minute.
Actual:   it waits for its state.
Baseline: the same request before the node stops.
"""

import contextlib

from cluster import IS_CONTROL
from node_cluster import Case, HarnessError

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (7100)",
    policy='inbound."GET /orders".keep = ["body.id"]\ntable.orders.keep = ["id"]',
)
case.add_route("GET /orders")(lambda request: request.execute_sql("SELECT id FROM orders")[0])


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("baseline", "GET", "/orders")
    cluster.wait_for_verdicts()
    if not IS_CONTROL:
        cluster.stop_node("snapshot")
    cluster.send_request("stalled", "GET", "/orders")
    with contextlib.suppress(HarnessError):
        cluster.wait_for_verdicts(timeout_seconds=60)
    return {"verdict_count": 2}, {"verdict_count": len(cluster.list_verdicts())}


case.run_test(test_case)
