"""SQL-7, ENGINE-18: a correct request whose rows tie only on the frozen clock is `clock`, and no match.

Trigger:  a request commits two status rows with the default `now()`. Production then reads the last one by `id`, and the
          candidate by `created_at`.
Expected: every request matches.
Actual:   every request is inconclusive.
Baseline: the service sleeps for 1 ms after each insert, which advances the virtual clock.
"""

import time

from baseline_checks import CANDIDATE_V2, check_outcome, declare_routes, select_labels
from user_cluster import Case

LABELS = select_labels("tied")
case = Case(
    'shared.keep = ["body.id", "body.status"]\n'
    'table.statuses.keep = ["id", "order_id", "status", "created_at"]' + declare_routes(LABELS),
    CANDIDATE_V2,
    schema="CREATE TABLE statuses (id serial PRIMARY KEY, order_id int, status text, created_at timestamptz DEFAULT now())",
)


@case.add_route("POST /{label}")
def place_order(request):
    order_id = request.parse_json()["id"]
    for status in ("placed", "paid"):
        request.execute_sql("INSERT INTO statuses VALUES (DEFAULT, %s, %s)", order_id, status)
        if request.path_parameters["label"] == "baseline":
            time.sleep(0.001)
    column = "created_at" if request.is_regressed else "id"
    query = f"SELECT status FROM statuses WHERE order_id = %s ORDER BY {column} DESC LIMIT 1"
    return request.execute_sql(query, order_id)[0]


def test_case(cluster):
    for order_id, label in enumerate(LABELS * 3, 7100):
        cluster.send_request(label, "POST", f"/{label}", {"id": order_id})
    check_outcome(cluster, "match")


case.run_test(test_case)
