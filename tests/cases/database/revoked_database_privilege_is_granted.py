"""DATABASE-24: what production has revoked from PUBLIC on the database is granted in the
shadow.

Trigger:  production has REVOKE ALL ON DATABASE ... FROM PUBLIC, and grants the service only
CONNECT. The candidate starts to
          use a temporary table, which production refuses with "permission denied to create
          temporary tables".
Expected: every request is a mismatch (status 500), and the gate fails.
Actual:   every request is a match, and `report --check` exits with 0.
Cause:    crates/snapshot/src/build/database.sql:13-17 repeats the grants in datacl on a new
database, but never revokes
          the defaults (CONNECT and TEMPORARY for PUBLIC).
Control:  the candidate uses a table on which the service has no privilege.
"""

import os
import sys

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found, execute_statement

EXTRA_STATEMENT = "SELECT FROM payouts" if IS_CONTROL else "CREATE TEMPORARY TABLE scratch (id int)"
case = DatabaseCase(
    schema="""
CREATE TABLE orders (order_id int PRIMARY KEY, status text);
INSERT INTO orders SELECT generate_series(7000, 7999), 'open';
CREATE TABLE payouts (order_id int PRIMARY KEY);
CREATE ROLE checkout LOGIN;
REVOKE ALL ON DATABASE postgres FROM PUBLIC;
GRANT CONNECT ON DATABASE postgres TO checkout;
GRANT SELECT, UPDATE ON orders TO checkout;
""",
    policy="""
[inbound."POST /payments"]
keep = ["request.order_id"]
[table."*"]
keep = ["order_id", "status"]
""",
    environment={"EXTRA_STATEMENT": EXTRA_STATEMENT},
)


def get_service_url(url):
    return url.replace("postgres@", "checkout@")


@case.add_route("POST /payments")
def pay_order(request):
    url = get_service_url(os.environ["DATABASE_URL"])
    if request.is_regressed:
        execute_statement(url, os.environ["EXTRA_STATEMENT"])
    execute_statement(
        url,
        "UPDATE orders SET status = 'paid' WHERE order_id = %s",
        (request.parse_json()["order_id"],),
    )
    return Response({})


def test_case(cluster):
    import psycopg2

    try:
        execute_statement(get_service_url(cluster.database_url), EXTRA_STATEMENT)
        sys.exit("production accepted the candidate's statement")
    except psycopg2.Error as error:
        print(f"the candidate's statement in production: {str(error).splitlines()[0]}")
    return check_regression_is_found(cluster, "/payments")


case.run_test(test_case)
