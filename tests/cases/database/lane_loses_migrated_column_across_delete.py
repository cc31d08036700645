"""TABLE-10: a lane that goes back across a DELETE loses the column that the migration filled.

Trigger:  the candidate's migration copies `price` into a new column, which the candidate reads.
          Each request deletes its item, and the lane tries the state after that delete too.
Expected: no mismatch.
Actual:   requests are mismatches: the candidate reads NULL.
Cause:    `reverse_transaction` (crates/replay/src/exclusive/change_window.rs) restores the row from
          production's image, which lacks the new column.
Control:  the new column is generated.
"""

from database_cluster import IS_CONTROL, DatabaseCase

REQUEST_COUNT = 12
case = DatabaseCase(
    schema="CREATE TABLE items (id int PRIMARY KEY, price int);"
    f"INSERT INTO items SELECT id, id + 100 FROM generate_series(1, {REQUEST_COUNT}) id;"
    "CREATE TABLE offers (total int PRIMARY KEY); INSERT INTO offers VALUES (0);",
    migration="ALTER TABLE items ADD amount int GENERATED ALWAYS AS (price) STORED"
    if IS_CONTROL
    else "ALTER TABLE items ADD amount int; UPDATE items SET amount = price",
    policy="""
[inbound."POST /items/{item_id}/sale"]
keep = ["path.item_id", "response.price", "response.total"]
[table."*"]
keep = ["id", "price", "total"]
""",
)


@case.add_route("POST /items/{item_id}/sale")
def sell_item(request):
    column = "amount" if request.is_regressed else "price"
    # The other service's updates make each request a suspect.
    [offer] = request.execute_sql("TABLE offers")
    rows = request.execute_sql(
        f"DELETE FROM items WHERE id = %s RETURNING {column} AS price",
        request.path_parameters["item_id"],
    )
    return {"price": rows[0]["price"] if rows else 0, "total": offer["total"]}


def test_case(cluster):
    for item_id in range(1, REQUEST_COUNT + 1):
        cluster.execute_in_production("UPDATE offers SET total = total + 1")
        cluster.send_request("sale", "POST", f"/items/{item_id}/sale")
    outcomes = dict(cluster.replay_traffic("v2")["sale"])
    expected = {"match": REQUEST_COUNT}
    return outcomes == expected, f"expected: {expected}; actual: {outcomes}"


case.run_test(test_case)
