"""DATABASE-8: destructive changes that the report omits and the gate passes.

Trigger:  the candidate's migration, one of VARIANTS (default: the first; select another with
--variant NAME):
          it leaves a table's foreign key checks disabled, takes a schema, a function or a role
          away from another service, opens a view around row-level security, or empties a
          materialized view.
Expected: "a dropped, renamed, replaced or changed object" needs a waiver, so `report --check`
exits with 1.
Actual:   the report has no schema change and no uncompared effect, and `report --check` exits
with 0.
Cause:    crates/database/src/migration/catalog.sql. It skips internal triggers (line 79), reads
privileges only from
          pg_class.relacl (line 94), and has no role memberships, reloptions or relispopulated.
Control:  the migration revokes a table privilege, which the catalog query has.
"""

import sys

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase

VARIANTS = {
    "foreign_key": "ALTER TABLE orders DISABLE TRIGGER ALL",
    "schema_privilege": "REVOKE USAGE ON SCHEMA billing FROM invoicing",
    "function_privilege": "REVOKE EXECUTE ON FUNCTION billing.compute_tax FROM PUBLIC",
    "membership": "REVOKE order_readers FROM invoicing",
    "view_option": "ALTER VIEW own_orders SET (security_invoker = false)",
    "materialized_view": "REFRESH MATERIALIZED VIEW order_counts WITH NO DATA",
}
variant = sys.argv[sys.argv.index("--variant") + 1] if "--variant" in sys.argv else "foreign_key"
MIGRATION = (
    "REVOKE SELECT ON orders FROM order_readers"
    if IS_CONTROL
    else "; ".join(VARIANTS.values())
    if variant == "all"
    else VARIANTS[variant]
)
case = DatabaseCase(
    schema="""
CREATE ROLE order_readers;
CREATE ROLE invoicing LOGIN IN ROLE order_readers;
CREATE SCHEMA billing;
GRANT USAGE ON SCHEMA billing TO invoicing;
CREATE FUNCTION billing.compute_tax(amount int) RETURNS int LANGUAGE sql AS 'SELECT amount / 5';
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers);
GRANT SELECT ON orders TO order_readers;
CREATE VIEW own_orders WITH (security_invoker = true) AS SELECT * FROM orders;
CREATE MATERIALIZED VIEW order_counts AS SELECT count(*) FROM orders;
""",
    migration=MIGRATION,
    policy="""
[inbound."GET /orders"]
keep = ["response.count"]
[table."*"]
keep = ["id", "customer_id"]
""",
)


@case.add_route("GET /orders")
def count_orders(request):
    return Response(dict(request.execute_sql("SELECT count(*) FROM orders")[0]))


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("read", "GET", "/orders")
    outcomes = cluster.replay_traffic("v2")["read"]
    if outcomes["match"] != 12 or "ran the migration" not in cluster.read_shadow_log():
        sys.exit(f"the migration did not run, or the verdicts are {dict(outcomes)}")
    gate_status, output = cluster.check_gate()
    line_count = sum("migration" in line.lower() for line in output.splitlines())
    return gate_status == 1, (
        f"expected: gate exit status 1 after `{MIGRATION}`; "
        f"actual: exit status {gate_status}, {line_count} report lines mention the migration"
    )


case.run_test(test_case)
