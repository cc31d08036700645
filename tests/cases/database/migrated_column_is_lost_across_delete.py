"""TABLE-10: a database that goes back across a DELETE loses the column that the migration filled.

Trigger:  the candidate's migration copies `price` into a new column, which the candidate reads.
          While a request is in flight, another service changes an offer, and then deletes the item.
Expected: every request matches.
Actual:   requests are mismatches: the candidate reads NULL.
Control:  the new column is generated.
"""

import os

from database_cluster import IS_CONTROL, DatabaseCase

IS_PRODUCTION = "SERVICE_VERSION" not in os.environ
REQUEST_COUNT = 6
case = DatabaseCase(
    schema="CREATE TABLE items (id int PRIMARY KEY, price int);"
    f"INSERT INTO items SELECT id, id + 100 FROM generate_series(1, {REQUEST_COUNT}) id;"
    "CREATE TABLE offers (total int PRIMARY KEY); INSERT INTO offers VALUES (0);",
    migration="ALTER TABLE items ADD amount int GENERATED ALWAYS AS (price) STORED"
    if IS_CONTROL
    else "ALTER TABLE items ADD amount int; UPDATE items SET amount = price",
    policy="""
[inbound."GET /items/{item_id}"]
keep = ["path.item_id", "response.price", "response.total"]
[table."*"]
keep = ["id", "price", "total"]
""",
)


@case.add_route("GET /items/{item_id}")
def get_item(request):
    item_id = request.path_parameters["item_id"]
    # Production plays the other service, so that the request reads between its two writes.
    if IS_PRODUCTION:
        request.execute_sql("UPDATE offers SET total = total + 1")
    rows = request.execute_sql(
        f"SELECT {'amount' if request.is_regressed else 'price'} AS price, total "
        "FROM items, offers WHERE id = %s",
        item_id,
    )
    if IS_PRODUCTION:
        request.execute_sql("DELETE FROM items WHERE id = %s", item_id)
    return dict(rows[0]) if rows else {}


def test_case(cluster):
    for item_id in range(1, REQUEST_COUNT + 1):
        cluster.send_request("read", "GET", f"/items/{item_id}")
    outcomes = dict(cluster.replay_traffic("v2")["read"])
    expected = {"match": REQUEST_COUNT}
    return outcomes == expected, f"expected: {expected}; actual: {outcomes}"


case.run_test(test_case)
