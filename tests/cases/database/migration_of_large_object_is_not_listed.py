"""M12: the report does not list a migration's write to a large object.

Trigger:  v2's migration creates a large object.
Expected: the report lists the write.
Cause:    logical decoding does not report large objects.
Control:  the migration inserts a row into the table `large_objects`.
"""

import re

from database_cluster import IS_CONTROL, DatabaseCase

case = DatabaseCase(
    schema="CREATE TABLE large_objects (id int PRIMARY KEY, content bytea);",
    migration="INSERT INTO large_objects VALUES (70000, 'terms')"
    if IS_CONTROL
    else "SELECT lo_from_bytea(70000, 'terms')",
    policy="""
[inbound."GET /menu"]
[table.large_objects]
keep = ["id", "content"]
""",
    settings={"replay.candidate": '"v2"'},
)
case.service_routes["GET /menu"] = lambda _: {}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("menu", "GET", "/menu")
    assert cluster.replay_traffic("v2")["menu"] == {"match": 12}
    print(report := cluster.run_command("report"))
    is_listed = bool(re.search("large.?object", report, re.IGNORECASE))
    return is_listed, f"expected: the report lists the migration's write; actual: {is_listed=}"


case.run_test(test_case)
