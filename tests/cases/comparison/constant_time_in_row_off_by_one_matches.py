"""MUTANT-9: a constant time may be wrong by a second after a call, if production's capture lacks it.

Trigger:  a route calls a provider that needs 30 ms, and stores the end of a billing period. v2 has one second more.
Expected: every request is a mismatch.
Actual:   every request matches.
Baseline: the response has that time too.
"""

import datetime
import time

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_labels
from user_cluster import Case

LABELS = select_labels("row_only")
case = Case(
    'shared.keep = ["body.month", "body.period_end"]\noutbound."POST /taxes" = {}\n'
    'table.invoices.keep = ["id", "period_end"]' + declare_routes(LABELS),
    CANDIDATE_V2,
    schema="CREATE TABLE invoices (id serial PRIMARY KEY, period_end timestamptz)",
)


@case.add_provider_route("POST /taxes")
def compute_tax(request):
    time.sleep(0.03)
    return {}


@case.add_route("POST /{label}")
def create_invoice(request):
    request.call_provider("POST", "/taxes", request.parse_json())
    period_end = datetime.datetime(2020, request.parse_json()["month"] + 1, 1, tzinfo=datetime.UTC)
    period_end -= datetime.timedelta(seconds=0 if request.is_regressed else 1)
    request.execute_sql("INSERT INTO invoices (period_end) VALUES (%s)", period_end)
    is_returned = request.path_parameters["label"] == "baseline"
    return {"period_end": period_end.isoformat()} if is_returned else {}


def test_case(cluster):
    for label in LABELS:
        for month in range(1, 5):
            cluster.send_request(label, "POST", f"/{label}", {"month": month})
    check_wrong_candidate(cluster)


case.run_test(test_case)
