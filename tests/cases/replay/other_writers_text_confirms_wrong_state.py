"""TIMELINE-6: another writer's update of a text, a time or a masked column counts as the control's.

Trigger:  A request inserts an order, calls the provider, and sets a column unless that has a value. The candidate
          omits that condition. During every other call, another service sets the column.
Expected: No contested request matches, and every other one does.
Actual:   All match.
Control:  The other service sets nothing.
"""

import os

from node_cluster import IS_CONTROL_RUN, Case

# For each column, the request's value and the other writer's.
VALUES = {
    "note": ("'confirmed by shop'", "'cancelled by user ' || id"),
    "due_at": ("now() + interval '1 day'", "now() + interval '5 days'"),
    "masked_status": ("'confirmed'", "'cancelled'"),
}
PAIR_COUNT = 4

case = Case(
    policy="""
shared.keep = ["body.id", "path.column"]
inbound."POST /orders/{column}" = {}
outbound."POST /checks/{column}" = {}
table.orders.keep = ["id", "note", "due_at"]
""",
    schema="CREATE TABLE orders (id int PRIMARY KEY, note text, due_at timestamptz, masked_status text);",
)


@case.add_route("POST /orders/{column}")
def create_order(request):
    body, column = request.parse_json(), request.path_parameters["column"]
    request.execute_sql("INSERT INTO orders VALUES (%s)", body["id"])
    request.call_provider("POST", f"/checks/{column}", body)
    condition = "" if request.is_regressed else f" AND {column} IS NULL"
    statement = f"UPDATE orders SET {column} = {VALUES[column][0]} WHERE id = %s"
    request.execute_sql(statement + condition, body["id"])
    return {}


@case.add_provider_route("POST /checks/{column}")
def contest_order(request):
    order_id, column = request.parse_json()["id"], request.path_parameters["column"]
    if order_id % 2 and not IS_CONTROL_RUN:
        request.execute_sql(
            f"UPDATE orders SET {column} = {VALUES[column][1]} WHERE id = %s", order_id
        )
    return {}


def test_case(cluster):
    os.environ["DATABASE_URL"] = cluster.database_url
    cluster.start_run()
    for index, column in enumerate(VALUES):
        for order_id in range(7100 + 100 * index, 7100 + 100 * index + 2 * PAIR_COUNT):
            label = column if order_id % 2 else "plain"
            cluster.send_request(label, "POST", f"/orders/{column}", {"id": order_id}, session=1)
    outcomes = cluster.finish_run()
    expected = {"plain": PAIR_COUNT * len(VALUES)} | dict.fromkeys(
        VALUES, PAIR_COUNT * IS_CONTROL_RUN
    )
    return expected, {label: outcomes[label]["match"] for label in expected}


case.run_test(test_case)
