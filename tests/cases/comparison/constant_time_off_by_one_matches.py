"""MUTANT-9: a time that does not come from the clock may be wrong by a second once its request has called a provider.

Trigger: a route asks a provider, which answers in 30 ms, and then stores and returns the end of a billing period of
2020, `23:59:59` on the month's last day. v2 has `00:00:00` of the next month. With --control, there is no call.
Expected: every request is a mismatch on v2, and the gate fails.
Actual: every request matches, and the gate passes.
Cause: `is_tolerated_time` (diff/src/pair.rs) applies `TimeTolerance::Within` to every time, also to one that is equal in
production and in each execution of the control, and although both sides waited equally long. `covers_distance`
(diff/src/timestamp.rs) then adds one unit of the last digit to the wait.
"""

import datetime
import time

from cluster import IS_CONTROL
from user_cluster import Case

case = Case(
    'shared.keep = ["body.month", "body.period_end"]\ninbound."POST /invoices" = {}\n'
    'outbound."POST /taxes" = {}\ntable.invoices.keep = ["id", "period_end"]',
    schema="create table invoices (id serial primary key, period_end timestamptz)",
)


@case.add_provider_route("POST /taxes")
def compute_tax(request):
    time.sleep(0.03)
    return {}


@case.add_route("POST /invoices")
def create_invoice(request):
    if not IS_CONTROL:
        request.call_provider("POST", "/taxes", request.parse_json())
    period_end = datetime.datetime(2020, request.parse_json()["month"] + 1, 1, tzinfo=datetime.UTC)
    if not request.is_regressed:
        period_end -= datetime.timedelta(seconds=1)
    request.execute_sql("insert into invoices (period_end) values (%s)", period_end)
    return {"period_end": period_end.isoformat()}


def test_case(cluster):
    for month in range(1, 12):
        cluster.send_request("invoice", "POST", "/invoices", {"month": month})
    cluster.check_regression()


case.run_test(test_case)
