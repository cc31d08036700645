"""DATABASE-6: a missing NOTIFY, or a missing logical message, is a `match` and passes the gate.

Trigger:  the service updates an order and announces it to other services with pg_notify. The
candidate omits that. With
          --logical-message, the announcement is pg_logical_emit_message, as in the outbox
          pattern without a table.
Expected: a mismatch, or an uncompared effect that fails the gate, as traffic to a sandbox
service is. No document lists
          either as not compared.
Actual:   every request is a match, and `report --check` exits with 0.
Cause:    nothing observes notifications (logical decoding omits them), and
crates/database/src/changes/mod.rs:192
          discards every logical message that is not shadowtee's own.
Control:  the announcement is a row in an outbox table.
"""

import os
import sys

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found

if IS_CONTROL:
    ANNOUNCEMENT = "INSERT INTO outbox (order_id) VALUES (%s)"
elif "--logical-message" in sys.argv:
    ANNOUNCEMENT = "SELECT pg_logical_emit_message(true, 'outbox', %s::text)"
else:
    ANNOUNCEMENT = "SELECT pg_notify('order_paid', %s::text)"
case = DatabaseCase(
    schema="""
CREATE TABLE orders (order_id int PRIMARY KEY, status text);
INSERT INTO orders SELECT generate_series(7000, 7999), 'open';
CREATE TABLE outbox (id serial PRIMARY KEY, order_id int);
""",
    policy="""
[inbound."POST /payments"]
keep = ["request.order_id"]
[table."*"]
keep = ["id", "order_id", "status"]
""",
    environment={"ANNOUNCEMENT": ANNOUNCEMENT},
)


@case.add_route("POST /payments")
def pay_order(request):
    order_id = request.parse_json()["order_id"]
    request.execute_sql("UPDATE orders SET status = 'paid' WHERE order_id = %s", order_id)
    if not request.is_regressed:
        request.execute_sql(os.environ["ANNOUNCEMENT"], order_id)
    return Response({})


case.run_test(lambda cluster: check_regression_is_found(cluster, "/payments"))
