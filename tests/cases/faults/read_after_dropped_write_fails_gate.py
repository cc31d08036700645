"""HISTORY-20: after a session's write was dropped, the candidate's read of an added table is `not_reproduced`.

Trigger:  a session creates an order with a request that is too large to be copied, and then reads it.
Expected: no verdict that fails the gate.
Actual:   the read is `not_reproduced`.
Baseline: the write is copied.
"""

from added_table_service import case, send_order
from baseline_checks import check_no_blame, select_labels


def test_case(cluster):
    for order_id, label in enumerate(select_labels("dropped_write"), 71000):
        send_order(cluster, order_id, label)
        send_order(cluster, order_id + 1000, label, is_dropped=label != "baseline")
        cluster.send_request(label, "GET", f"/orders/{order_id + 1000}", session=label)
    check_no_blame(cluster)


case.run_test(test_case)
