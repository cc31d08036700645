"""DATABASE-18: the extent and the order of a TRUNCATE are not compared.

Trigger:  the service empties one partition, and the candidate empties the whole partitioned
table. With --order, the
          service truncates a table and then inserts, and the candidate inserts and then
          truncates, which loses the row.
Expected: no request is a match, and the gate fails.
Actual:   every request is a match, and `report --check` exits with 0.
Cause:    crates/database/src/changes/tables.rs:55-62 reports a truncated partition under its
root's name.
          crates/diff/src/channel/rows/fold.rs:63-90 keeps the rows that a later truncation has
          removed.
Control:  the same statements with DELETE in place of TRUNCATE.
"""

import os
import sys

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found

case = DatabaseCase(
    schema="""
CREATE TABLE offers (region_id int, order_id int, PRIMARY KEY (region_id, order_id)) PARTITION BY LIST (region_id);
CREATE TABLE offers_1 PARTITION OF offers FOR VALUES IN (1);
CREATE TABLE offers_2 PARTITION OF offers FOR VALUES IN (2);
INSERT INTO offers SELECT region_id, order_id FROM generate_series(1, 2) region_id, generate_series(1, 5) order_id;
""",
    policy="""
[inbound."POST /offers/{variant}"]
keep = ["path.variant", "request.order_id"]
[table.offers]
keep = ["region_id", "order_id"]
""",
    environment={"REMOVAL": "DELETE FROM" if IS_CONTROL else "TRUNCATE"},
)


@case.add_route("POST /offers/{variant}")
def replace_offers(request):
    insertion, removal = "INSERT INTO offers VALUES (1, %s)", os.environ["REMOVAL"]
    if request.path_parameters["variant"] == "order":
        statements = [f"{removal} offers", insertion][:: -1 if request.is_regressed else 1]
    else:
        statements = [f"{removal} {'offers' if request.is_regressed else 'offers_1'}", insertion]
    request.execute_sql("; ".join(statements), request.parse_json()["order_id"])
    return Response({})


route = "/offers/order" if "--order" in sys.argv else "/offers/partition"
case.run_test(lambda cluster: check_regression_is_found(cluster, route))
