"""FAULT-14: a read of an added table is a mismatch if the copy of another session's write was dropped.

Trigger:  a session creates an order, and then reads one whose request was too large to be copied, in another session.
Expected: no read is a mismatch.
Actual:   it is.
Baseline: the dropped request is the reader's own.
"""

from added_table_service import case, send_order
from baseline_checks import check_mismatches, select_variants

WRITER_SESSIONS = select_variants(baseline="baseline", other_session="writer")


def test_case(cluster):
    for order_id, (label, writer_session) in enumerate(WRITER_SESSIONS.items(), 71000):
        send_order(cluster, order_id, label)
        send_order(cluster, order_id + 1000, writer_session, is_dropped=True)
        cluster.send_request(label, "GET", f"/orders/{order_id + 1000}", session=label)
    check_mismatches(cluster, is_expected=False)


case.run_test(test_case)
