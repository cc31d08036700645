"""LIMIT-2: a race in work after the response is not found.

Trigger:  a thread increments a counter after the response. v1 has one statement, and v2 reads the row and then writes it.
Expected: the route has a race.
Actual:   it has none.
Baseline: the increment precedes the response.
"""

import threading
import time

from baseline_checks import CANDIDATE_V2, check_races, declare_routes, select_labels
from user_cluster import Case

LABELS = select_labels("late")
case = Case(
    'table."*".keep = ["id", "total"]' + declare_routes(LABELS),
    CANDIDATE_V2,
    schema="".join(
        f"CREATE TABLE {it} (id int PRIMARY KEY, total int); INSERT INTO {it} VALUES (1, 0);"
        for it in LABELS
    ),
)


def increment_counter(request, table):
    [row] = request.execute_sql(f"SELECT total FROM {table}")
    time.sleep(0.02)
    request.execute_sql(
        f"UPDATE {table} SET total = {row['total'] if request.is_regressed else 'total'} + 1"
    )


@case.add_route("POST /{label}")
def count_view(request):
    label = request.path_parameters["label"]
    if label == "baseline":
        increment_counter(request, label)
    else:
        threading.Timer(0.01, increment_counter, (request, label)).start()
    return {}


def test_case(cluster):
    for label in LABELS * 6:
        cluster.send_request(label, "POST", f"/{label}")
        time.sleep(0.3)
    check_races(cluster, LABELS, is_expected=True)


case.run_test(test_case)
