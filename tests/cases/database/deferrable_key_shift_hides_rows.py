"""DATABASE-17: when one statement shifts a deferrable primary key, all rows but one vanish from
the comparison.

Trigger:  UPDATE stops SET position = position + 1 on PRIMARY KEY (route_id, position)
DEFERRABLE, the usual way to make
          room in an ordered list. The candidate also sets the amount of the first two of three
          rows to 0.
Expected: every request is a mismatch, and the gate fails.
Actual:   every request is a match, and `report --check` exits with 0.
Cause:    crates/diff/src/channel/rows/fold.rs:67-83. The changes 1->2, 2->3 and 3->4 are of
three rows, but each old key
          equals the previous new key, so they are folded into one change 1->4 with the values
          of the last row.
Control:  the shift is by 10, so that no new key equals an old one.
"""

import os

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase, check_regression_is_found

case = DatabaseCase(
    schema="""
CREATE TABLE stops (route_id int, position int, amount int, PRIMARY KEY (route_id, position) DEFERRABLE);
ALTER TABLE stops REPLICA IDENTITY FULL;
INSERT INTO stops SELECT route_id, position, position * 100
FROM generate_series(7000, 7999) route_id, generate_series(1, 3) position ORDER BY 1, 2;
""",
    policy="""
[inbound."POST /stops"]
keep = ["request.order_id"]
[table.stops]
keep = ["route_id", "position", "amount"]
""",
    environment={"SHIFT": "10" if IS_CONTROL else "1"},
)


@case.add_route("POST /stops")
def shift_stops(request):
    request.execute_sql(
        "UPDATE stops SET position = position + %s, amount = CASE WHEN %s AND position < 3 THEN 0 ELSE amount END WHERE route_id = %s",
        int(os.environ["SHIFT"]),
        request.is_regressed,
        request.parse_json()["order_id"],
    )
    return Response({})


case.run_test(lambda cluster: check_regression_is_found(cluster, "/stops"))
