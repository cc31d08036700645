"""M13: a wrong row is a `match`, although the change log has production's row.

Trigger:  The candidate stores a wrong amount, and its response is right.
Expected: No wrong order is a `match`.
Actual:   They are matches.
Cause:    The candidate's rows are compared only with the control's, and a run needed no control.
"""

from node_cluster import Case

case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, amount_cents int);",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[table.orders]
keep = ["id", "amount_cents"]
""",
)


@case.add_route("POST /orders")
def create_order(request):
    request.execute_sql(
        "INSERT INTO orders VALUES (%s, %s)",
        request.parse_json()["order_id"],
        25 if request.is_regressed else 2500,
    )
    return {}


def test_case(cluster):
    cluster.start_run()
    for order_id in range(7100, 7105):
        cluster.send_request("wrong", "POST", "/orders", {"order_id": order_id})
    match_count = cluster.finish_run()["wrong"]["match"]
    return "0 wrong orders match", f"{match_count} wrong orders match"


case.run_test(test_case)
