"""DATABASE-5: autovacuum gives the two sides different row orders.

Trigger:  the candidate is production's version. A route returns a query without ORDER BY, as an
ORM's `has_many` does, from
          a table in which another service inserts and deletes rows. The shadow databases'
          autovacuum_naptime is shortened to 2 s; --default-settings leaves it at 1 minute and
          sends traffic for longer.
Expected: no mismatch.
Actual:   some requests are mismatches (`body.items[] reordered`), and the gate fails.
Control:  autovacuum is off in the shadow databases.
"""

import random
import sys
import time

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase

USES_DEFAULTS = "--default-settings" in sys.argv
TRAFFIC_SECONDS = 200 if USES_DEFAULTS else 60
PARAMETERS = (
    '{ autovacuum = "off" }'
    if IS_CONTROL
    else "{}"
    if USES_DEFAULTS
    else '{ autovacuum_naptime = "2s" }'
)
case = DatabaseCase(
    schema="""
CREATE TABLE items (id serial PRIMARY KEY, cart_id int, note text DEFAULT repeat('w', 100));
INSERT INTO items (cart_id) SELECT id % 40 FROM generate_series(1, 400) id;
""",
    policy="""
[inbound."GET /items"]
keep = ["query.cart_id", "response.items[].id"]
[table.items]
keep = ["id", "cart_id", "note"]
""",
    settings={"database.settings": PARAMETERS},
)


@case.add_route("GET /items")
def list_items(request):
    return Response(
        {
            "items": [
                dict(row)
                for row in request.execute_sql(
                    "SELECT id FROM items WHERE cart_id = %s", request.query["cart_id"]
                )
            ]
        }
    )


def test_case(cluster):
    deadline = time.monotonic() + TRAFFIC_SECONDS
    while time.monotonic() < deadline:
        cluster.execute_in_production(
            "DELETE FROM items WHERE id IN (SELECT id FROM items ORDER BY random() LIMIT 3); "
            "INSERT INTO items (cart_id) SELECT random() * 40 FROM generate_series(1, 3)"
        )
        cluster.send_request("read", "GET", f"/items?cart_id={random.randrange(40)}")
        time.sleep(0.08)
    outcomes = cluster.replay_traffic("v1")["read"]
    return outcomes[
        "mismatch"
    ] == 0, f"expected: no mismatch for production's own version; actual: {dict(outcomes)}"


case.run_test(test_case)
