"""DATABASE-9: a role that is read-only in production can write in the shadow.

Trigger:  production has ALTER ROLE reporting SET default_transaction_read_only = on. The
candidate sends a write through
          that role's connection, which fails in production with "cannot execute UPDATE in a
          read-only transaction".
Expected: every request is a mismatch (status 500), and the gate fails.
Actual:   the write succeeds in the shadow, every request is a match, and `report --check` exits
with 0.
Cause:    crates/snapshot/src/build/globals.rs:14-34. COPIED_PARAMETERS lacks
default_transaction_read_only.
Control:  the role is read-only through its grants.
"""

import os
import sys

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found, execute_statement

RESTRICTION = (
    "REVOKE UPDATE ON orders FROM reporting"
    if IS_CONTROL
    else "ALTER ROLE reporting SET default_transaction_read_only = on"
)
STATEMENT = "UPDATE orders SET status = 'paid' WHERE order_id = %s"
case = DatabaseCase(
    schema=f"""
CREATE TABLE orders (order_id int PRIMARY KEY, status text);
INSERT INTO orders SELECT generate_series(7000, 7999), 'open';
CREATE ROLE reporting LOGIN;
GRANT SELECT, UPDATE ON orders TO reporting;
{RESTRICTION};
""",
    policy="""
[inbound."POST /payments"]
keep = ["request.order_id"]
[table.orders]
keep = ["order_id", "status"]
""",
)


def get_reporting_url(url):
    return url.replace("postgres@", "reporting@")


@case.add_route("POST /payments")
def pay_order(request):
    url = os.environ["DATABASE_URL"]
    execute_statement(
        get_reporting_url(url) if request.is_regressed else url,
        STATEMENT,
        (request.parse_json()["order_id"],),
    )
    return Response({})


def test_case(cluster):
    import psycopg2

    try:
        execute_statement(get_reporting_url(cluster.database_url), STATEMENT, (7000,))
        sys.exit("production accepted the candidate's write")
    except psycopg2.Error as error:
        print(f"the candidate's statement in production: {str(error).strip()}")
    return check_regression_is_found(cluster, "/payments")


case.run_test(test_case)
