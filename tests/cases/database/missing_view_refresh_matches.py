"""DATABASE-25: a candidate that omits REFRESH MATERIALIZED VIEW is a `match` and passes the
gate.

Trigger:  the service changes a price and refreshes the materialized view that other services
read. The candidate omits the
          refresh.
Expected: a mismatch, or an uncompared effect that fails the gate. No document lists a refresh
as not compared.
Actual:   every request is a match, and `report --check` exits with 0.
Cause:    crates/database/src/changes/report_ddl.sql:16 does not report the statement, and
changes/tables.rs:47 discards the
          rows of a concurrent refresh.
Control:  the view is a table that the service fills again.
"""

import os

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found

REFRESH = (
    "UPDATE totals SET amount = (SELECT sum(amount) FROM prices)"
    if IS_CONTROL
    else "REFRESH MATERIALIZED VIEW CONCURRENTLY totals"
)
case = DatabaseCase(
    schema=f"""
CREATE TABLE prices (order_id int PRIMARY KEY, amount int);
INSERT INTO prices SELECT generate_series(7000, 7999), 5;
CREATE {"TABLE" if IS_CONTROL else "MATERIALIZED VIEW"} totals AS SELECT 1 AS id, sum(amount) AS amount FROM prices;
{"ALTER TABLE totals ADD PRIMARY KEY (id)" if IS_CONTROL else "CREATE UNIQUE INDEX ON totals (id)"};
""",
    policy="""
[inbound."POST /prices"]
keep = ["request.order_id"]
[table."*"]
keep = ["id", "order_id", "amount"]
""",
    environment={"REFRESH": REFRESH},
)


@case.add_route("POST /prices")
def change_price(request):
    request.execute_sql(
        "UPDATE prices SET amount = 9 WHERE order_id = %s", request.parse_json()["order_id"]
    )
    if not request.is_regressed:
        request.execute_sql(os.environ["REFRESH"])
    return Response({})


case.run_test(lambda cluster: check_regression_is_found(cluster, "/prices"))
