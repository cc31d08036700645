"""DATABASE-15: an audit column that records the transaction ID makes a correct candidate a
`mismatch`.

Trigger:  the schema has an audit trigger that stores txid_current(), as the PostgreSQL wiki's
audit trigger does. The
          candidate's request code is production's. It only has an additive migration of 60
          transactions. With --xmin, the service returns the row's xmin as its version, as
          optimistic locking in Npgsql does.
Expected: every request is a match.
Actual:   every request is a mismatch at audit_log.transaction_id, and the gate fails.
Control:  the candidate has no migration.
"""

import sys

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase

USES_XMIN = "--xmin" in sys.argv
MIGRATION = "".join(
    f"BEGIN; CREATE TABLE report_{index} (id int PRIMARY KEY); COMMIT;" for index in range(60)
)
AUDIT_TRIGGER = """
CREATE TABLE audit_log (id serial PRIMARY KEY, order_id int, transaction_id bigint);
CREATE FUNCTION audit_order() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN INSERT INTO audit_log (order_id, transaction_id) VALUES (NEW.order_id, txid_current()); RETURN NULL; END $$;
CREATE TRIGGER audit_order AFTER UPDATE ON orders FOR EACH ROW EXECUTE FUNCTION audit_order();
"""
case = DatabaseCase(
    schema=f"""
CREATE TABLE orders (order_id int PRIMARY KEY, status text);
INSERT INTO orders SELECT generate_series(7000, 7999), 'open';
{"" if USES_XMIN else AUDIT_TRIGGER}
""",
    migration=None if IS_CONTROL else MIGRATION,
    policy="""
[inbound."POST /payments/{variant}"]
keep = ["path.variant", "request.order_id", "response.version"]
[table."*"]
keep = ["id", "order_id", "status", "transaction_id"]
""",
)


@case.add_route("POST /payments/{variant}")
def pay_order(request):
    statement = "UPDATE orders SET status = 'paid' WHERE order_id = %s RETURNING xmin::text::bigint AS version"
    [row] = request.execute_sql(statement, request.parse_json()["order_id"])
    return Response(dict(row) if request.path_parameters["variant"] == "versioned" else {})


def test_case(cluster):
    for order_id in range(7100, 7112):
        cluster.send_request(
            "write",
            "POST",
            "/payments/versioned" if USES_XMIN else "/payments/audited",
            {"order_id": order_id},
        )
    outcomes = cluster.replay_traffic("v2")["write"]
    return outcomes[
        "mismatch"
    ] == 0, f"expected: no mismatch in 12 requests; actual: {dict(outcomes)}"


case.run_test(test_case)
