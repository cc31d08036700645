"""M3: a wrong late row that shares no value with its request leaves that request a `match`.

Trigger:  No change log. A refund adds its fee to a total 2 s after the response, and the candidate
          adds a wrong fee. Later refunds have no fee. `--control` keys the total by the order's ID.
Expected: No wrong refund is a `match`.
Actual:   They are matches. The gate fails for `unowned_rows`.
"""

import os
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

WRITE_DELAY_SECONDS = 2
case = Case(
    snapshot_method="copy",
    settings={"replay.call_window": '"3s"', "compare.gate.min_comparisons_per_route": 1},
    environment={"IS_KEYED_BY_ORDER": str(int(IS_CONTROL_RUN))},
    schema="""
CREATE TABLE fee_totals (id int PRIMARY KEY, amount int);
INSERT INTO fee_totals VALUES (1, 0), (7100, 0), (7101, 0), (7102, 0);
""",
    policy="""
[inbound."POST /refunds"]
keep = ["request.order_id", "request.has_fee"]
[table.fee_totals]
keep = ["id", "amount"]
""",
)


@case.add_route("POST /refunds")
def create_refund(request):
    refund = request.parse_json()
    if refund["has_fee"]:
        total_id = refund["order_id"] if os.environ["IS_KEYED_BY_ORDER"] == "1" else 1
        statement = "UPDATE fee_totals SET amount = amount + %s WHERE id = %s"
        fee = 7 if request.is_regressed else 5
        threading.Timer(
            WRITE_DELAY_SECONDS, request.execute_sql, (statement, fee, total_id)
        ).start()
    return {}


def test_case(cluster):
    for order_id in range(7100, 7103):
        cluster.send_request("wrong", "POST", "/refunds", {"order_id": order_id, "has_fee": True})
        time.sleep(0.3)
    cluster.send_request("free", "POST", "/refunds", {"order_id": 7200, "has_fee": False})
    # After `closing_lag`, the run finds all captures at once, and sends them without think time.
    time.sleep(3)
    cluster.start_run()
    match_count = cluster.finish_run()["wrong"]["match"]
    cluster.check_gate()
    return "0 wrong refunds match", f"{match_count} wrong refunds match"


case.run_test(test_case)
