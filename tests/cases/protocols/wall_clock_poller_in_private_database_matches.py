"""PROTOCOL-1: an outbox poller on the wall clock is not awaited on a private database, so its wrong rows match.

Trigger:  a scheduler on the wall clock moves outbox rows to `receipts` every second, and v2 omits the discount. The last of four
          close orders has one. The route needs a private database.
Expected: that order is no match.
Actual:   it matches.
Baseline: the route runs on a branch.
"""

import sys
import threading
import time

from baseline_checks import CANDIDATE_V2, check_no_match, declare_routes, select_variants
from cluster import Request
from user_cluster import Case

PREFIXES = select_variants(baseline="", private="LOCK TABLE outbox IN ACCESS SHARE MODE;")
case = Case(
    'shared.keep = ["body.id", "body.discount"]\ntable."*".keep = ["id", "discount", "total"]'
    + declare_routes(PREFIXES),
    {**CANDIDATE_V2, "replay.call_window": '"5s"'},
    schema="CREATE TABLE outbox (id int PRIMARY KEY, discount int); CREATE TABLE receipts (id int PRIMARY KEY, total int)",
)


def run_scheduler():
    total = "50" if Request.is_regressed else "50 - discount"
    while True:
        due_time = time.time() + 1
        while (remaining_seconds := due_time - time.time()) > 0:
            time.sleep(remaining_seconds + 0.001)
        Request.execute_sql(
            None,
            f"WITH sent AS (DELETE FROM outbox RETURNING *) INSERT INTO receipts SELECT id, {total} FROM sent",
        )


@case.add_route("POST /{label}")
def create_order(request):
    statement = PREFIXES[request.path_parameters["label"]] + "INSERT INTO outbox VALUES (%s, %s)"
    request.execute_sql(statement, *request.parse_json().values())
    return {}


def test_case(cluster):
    for label in PREFIXES:
        for discount in (0, 0, 0, 5):
            body = {"id": 7100 + len(cluster.labels), "discount": discount}
            cluster.send_request(label if discount else "unaffected", "POST", f"/{label}", body)
        time.sleep(2)
    check_no_match(cluster)


if "--serve" in sys.argv:
    threading.Thread(target=run_scheduler, daemon=True).start()
case.run_test(test_case)
