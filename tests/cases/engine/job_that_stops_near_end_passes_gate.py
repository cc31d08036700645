"""ENGINE-3: a job that stops in the candidate passes the gate if fewer than three later executions have work for it.

Trigger:  a thread polls an outbox, and marks its rows as sent. v2's thread ends after an order with the amount 0, which only
          one more order follows.
Expected: a reason of the gate names the outbox.
Actual:   none does.
Baseline: a second outbox, with 12 later orders.
"""

import sys
import threading
import time

from baseline_checks import CANDIDATE_V2, check_gate_reasons, declare_routes, select_variants
from cluster import Request
from user_cluster import Case

LATER_ORDER_COUNTS = select_variants(baseline=12, near_end=1)
case = Case(
    'shared.keep = ["body.id", "body.amount"]\ntable."*".keep = ["id", "amount", "state"]'
    + declare_routes(LATER_ORDER_COUNTS),
    {**CANDIDATE_V2, "replay.call_window": '"5s"'},
    schema="".join(
        f"CREATE TABLE {it}_outbox (id int PRIMARY KEY, amount int, state text);"
        for it in LATER_ORDER_COUNTS
    ),
)


def poll_outbox(label):
    while True:
        time.sleep(1)
        rows = Request.execute_sql(
            None, f"UPDATE {label}_outbox SET state = 'sent' WHERE state = 'new' RETURNING amount"
        )
        if Request.is_regressed and any(row["amount"] == 0 for row in rows):
            return


@case.add_route("POST /{label}")
def create_order(request):
    statement = f"INSERT INTO {request.path_parameters['label']}_outbox VALUES (%s, %s, 'new')"
    request.execute_sql(statement, *request.parse_json().values())
    return {}


def test_case(cluster):
    for label, later_count in LATER_ORDER_COUNTS.items():
        for order_id, amount in enumerate([1250] * 30 + [0] + [1250] * later_count, 7300):
            cluster.send_request(label, "POST", f"/{label}", {"id": order_id, "amount": amount})
            time.sleep(0.1 if amount else 2.5)
    time.sleep(1.2)
    check_gate_reasons(cluster, {it: f"{it}_outbox" for it in LATER_ORDER_COUNTS}, is_expected=True)


for label in LATER_ORDER_COUNTS if "--serve" in sys.argv else ():
    threading.Thread(target=poll_outbox, args=(label,), daemon=True).start()
case.run_test(test_case)
