"""ENGINE-1: a request that leaves its transaction open only in the candidate is `unverified_rows`, and no mismatch.

Trigger:  a declined checkout has inserted its order on a pooled connection. v1 rolls back, and v2 does not.
Expected: the request is a mismatch.
Actual:   it is inconclusive. The gate fails.
Baseline: v2 commits the declined order.
"""

import os

import psycopg2

from baseline_checks import CANDIDATE_V2, check_outcome, declare_routes, select_labels
from cluster import Response
from user_cluster import Case

LABELS = select_labels("open_transaction")
case = Case(
    'table.orders.keep = ["id"]' + declare_routes(LABELS),
    CANDIDATE_V2,
    schema="CREATE TABLE orders (id int PRIMARY KEY)",
)
pooled_connections = []


@case.add_route("POST /{label}")
def decline_order(request):
    if not pooled_connections or pooled_connections[0].closed:
        pooled_connections[:] = [psycopg2.connect(os.environ["DATABASE_URL"])]
    [connection] = pooled_connections
    label = request.path_parameters["label"]
    connection.cursor().execute("INSERT INTO orders VALUES (%s)", [7300 + LABELS.index(label)])
    if not request.is_regressed:
        connection.rollback()
    elif label == "baseline":
        connection.commit()
    return Response({}, 402)


def test_case(cluster):
    for label in LABELS:
        cluster.send_request(label, "POST", f"/{label}")
    check_outcome(cluster, "mismatch")


case.run_test(test_case)
