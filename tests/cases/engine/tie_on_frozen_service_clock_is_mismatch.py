"""ENGINE-18: a correct candidate orders two rows of one request by its own clock, which stands still.

Trigger:  A request inserts two status rows with the service's time in `created_at`. Production reads the last
          one by `id`, and the candidate by `created_at`. On the route `first`, the candidate reads the first one.
Expected: No mismatch on the route `latest`, and only mismatches on `first`.
Actual:   Every request is a mismatch.
Cause:    Only a candidate with a 5xx status got a round in which the clock runs.
Control:  The service sleeps for 1 ms after each insert, which advances the virtual clock.
Needs:    psycopg2.
"""

import datetime
import time

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

REQUEST_COUNT = 5
ORDERS = {None: "id DESC", "latest": "created_at DESC", "first": "id"}
case = DatabaseCase(
    schema="""CREATE TABLE statuses (
        id serial PRIMARY KEY, order_id int, status text, created_at timestamptz)""",
    policy="""
shared.keep = ["header.x-request-id", "path.order_id", "body.status"]
inbound."POST /latest/{order_id}" = {}
inbound."POST /first/{order_id}" = {}
table.statuses.keep = ["id", "order_id", "status", "created_at"]
""",
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("POST /{route}/{order_id}")
def place_order(request):
    order_id = request.path_parameters["order_id"]
    for status in ("placed", "paid"):
        now = datetime.datetime.now(datetime.UTC)
        statement = "INSERT INTO statuses VALUES (DEFAULT, %s, %s, %s)"
        request.execute_sql(statement, order_id, status, now)
        if IS_CONTROL:
            time.sleep(0.001)
    order = ORDERS[request.path_parameters["route"] if request.is_regressed else None]
    query = f"SELECT status FROM statuses WHERE order_id = %s ORDER BY {order} LIMIT 1"
    return dict(request.execute_sql(query, order_id)[0])


def test_case(cluster):
    for order_id in range(7100, 7100 + 2 * REQUEST_COUNT):
        route = ("latest", "first")[order_id % 2]
        cluster.send_request(route, "POST", f"/{route}/{order_id}", {})
    outcomes = cluster.replay_traffic("v2")
    counts = [outcomes[route]["mismatch"] for route in ("latest", "first")]
    return counts == [0, REQUEST_COUNT], (
        f"expected: [0, {REQUEST_COUNT}] mismatches on the two routes; actual: {counts}"
    )


case.run_test(test_case)
