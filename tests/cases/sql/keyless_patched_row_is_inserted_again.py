"""SQL-8, in part: a patched row of a table without a primary key returns after another writer has changed it.

Trigger:  The candidate's migration adds `memberships.label`, which its inserts fill. Another service then changes the
          row, and the session counts its rows with the same query in both versions.
Expected: Every request matches.
Actual:   The candidate counts the row's former version too.
Cause:    Without a key, a patch deletes production's version of a row and inserts the candidate's. The insert does not
          depend on whether the delete has found its row (`split_difference`, crates/replay/src/engine/patch.rs).
Control:  The other service writes nothing.
Needs:    psycopg2.
"""

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

case = DatabaseCase(
    schema="""
CREATE TABLE memberships (owner_id int, level int);
ALTER TABLE memberships REPLICA IDENTITY FULL;
""",
    migration="ALTER TABLE memberships ADD label text",
    policy="""
shared.keep = ["header.x-request-id", "body.count"]
inbound."POST /memberships" = {}
inbound."GET /memberships" = {}
table.memberships.keep = ["owner_id", "level"]
""",
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("POST /memberships")
def add_membership(request):
    values = (7100, 1) + ("gold",) * request.is_regressed
    request.execute_sql("INSERT INTO memberships VALUES %s", values)
    return {}


@case.add_route("GET /memberships")
def count_memberships(request):
    return dict(request.execute_sql("SELECT count(*) FROM memberships")[0])


def test_case(cluster):
    cluster.send_request("write", "POST", "/memberships", {}, session="member")
    if not IS_CONTROL:
        cluster.execute_in_production("UPDATE memberships SET level = 2")
    cluster.send_request("read", "GET", "/memberships", session="member")
    match_count = sum(counts["match"] for counts in cluster.replay_traffic("v2").values())
    return match_count == 2, f"expected: 2 correct requests match; actual: {match_count} match"


case.run_test(test_case)
