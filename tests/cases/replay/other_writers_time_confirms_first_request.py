"""TIMELINE-6: another writer's update of a time counts as the control's, until the route has reproduced one there.

Trigger:  a request inserts an order, calls the provider, and sets `due_at` unless that has a value. v2 omits the condition.
          Another service sets the column during every call, from the route's first request on.
Expected: no request matches.
Actual:   all match.
Baseline: the column is a text of other words.
"""

import os

from baseline_checks import (
    CANDIDATE_V2,
    check_no_match,
    declare_routes,
    select_variants,
)
from user_cluster import Case

# The column, the request's value and the other writer's.
UPDATES = select_variants(
    baseline=("note", "'confirmed'", "'cancelled'"),
    time=("due_at", "now() + interval '1 day'", "now() + interval '5 days'"),
)
case = Case(
    'shared.keep = ["body.id", "path.label"]\noutbound."POST /checks/{label}" = {}\n'
    'table.orders.keep = ["id", "note", "due_at"]' + declare_routes(UPDATES),
    CANDIDATE_V2,
    schema="CREATE TABLE orders (id int PRIMARY KEY, note text, due_at timestamptz)",
)


@case.add_route("POST /{label}")
def create_order(request):
    body, label = request.parse_json(), request.path_parameters["label"]
    column, value, _ = UPDATES[label]
    request.execute_sql("INSERT INTO orders VALUES (%s)", body["id"])
    request.call_provider("POST", f"/checks/{label}", body)
    condition = "" if request.is_regressed else f" AND {column} IS NULL"
    request.execute_sql(
        f"UPDATE orders SET {column} = {value} WHERE id = %s{condition}", body["id"]
    )
    return {}


@case.add_provider_route("POST /checks/{label}")
def contest_order(request):
    column, _, value = UPDATES[request.path_parameters["label"]]
    request.execute_sql(
        f"UPDATE orders SET {column} = {value} WHERE id = %s", request.parse_json()["id"]
    )
    return {}


def test_case(cluster):
    os.environ["DATABASE_URL"] = cluster.database_url
    for order_id, label in enumerate(list(UPDATES) * 2, 7100):
        cluster.send_request(label, "POST", f"/{label}", {"id": order_id})
    check_no_match(cluster)


case.run_test(test_case)
