"""SQL-8: a session loses its value in an added column when both sides change the row's identity alike.

Trigger:  The candidate's migration adds `label`, which its inserts fill. A later request updates the row with the same
          statement in both versions: it changes the primary key of `coupons`, or any column of
          `memberships`, which has a unique index and no primary key. A third request reads the row.
Expected: Every request matches, because the candidate reads its own `label` (P4).
Actual:   The coupon's label is NULL, which is `not_reproduced` and fails the gate. The patch inserts the
          membership's former version beside its new one. The unique index refuses that, so every later
          request of any session that uses the table is `state`. Without the index, the read is a mismatch.
Cause:    `list_row_differences` (crates/diff/src/channel/rows/difference.rs) reports nothing for an update that is
          equal on both sides, so the patch stays under the old `identify_row` hash
          (crates/replay/src/engine/patch.rs), and is applied to the row's former identity.
Control:  The update changes a column outside the primary key, and `memberships` has one.
Needs:    psycopg2.
"""

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

OWNER_IDS = range(7100, 7105)
MEMBERSHIP_KEY = (
    "ALTER TABLE memberships ADD PRIMARY KEY (owner_id);"
    if IS_CONTROL
    else "CREATE UNIQUE INDEX memberships_key ON memberships (owner_id);"
    "ALTER TABLE memberships REPLICA IDENTITY USING INDEX memberships_key;"
)
COLUMNS = "owner_id int NOT NULL, level int, name text"
case = DatabaseCase(
    schema=f"""
CREATE TABLE coupons ({COLUMNS}, PRIMARY KEY (owner_id{"" if IS_CONTROL else ", level"}));
CREATE TABLE memberships ({COLUMNS});
{MEMBERSHIP_KEY}
""",
    migration="ALTER TABLE coupons ADD label text; ALTER TABLE memberships ADD label text",
    policy="""
shared.keep = ["header.x-request-id", "path.owner_id", "body.rows.level", "body.rows.name"]
table."*".keep = ["owner_id", "level", "name", "label"]
"""
    + "".join(
        f'inbound."{method} /{table}/{{owner_id}}" = {{}}\n'
        for method in ("POST", "PUT", "GET")
        for table in ("coupons", "memberships")
    ),
    settings={"replay.candidate": '"v2"'},
)
# Production's statement and the candidate's.
STATEMENTS = {
    "POST": [
        "INSERT INTO {} VALUES (%s, 1, 'gold')",
        "INSERT INTO {} VALUES (%s, 1, 'gold', 'gold')",
    ],
    "PUT": ["UPDATE {} SET level = 2 WHERE owner_id = %s"] * 2,
    "GET": [
        "SELECT level, name FROM {} WHERE owner_id = %s",
        "SELECT level, label AS name FROM {} WHERE owner_id = %s",
    ],
}


def handle_request(request):
    statement = STATEMENTS[request.handler.command][request.is_regressed]
    table, owner_id = request.path_parameters["table"], request.path_parameters["owner_id"]
    return {"rows": request.execute_sql(statement.format(table), owner_id)}


for method in STATEMENTS:
    case.add_route(method + " /{table}/{owner_id}")(handle_request)


def test_case(cluster):
    for owner_id in OWNER_IDS:
        for table in ("coupons", "memberships"):
            for method in STATEMENTS:
                label, path = f"{method.lower()}_{table}", f"/{table}/{owner_id}"
                cluster.send_request(label, method, path, session=f"{table}{owner_id}")
    match_count = sum(counts["match"] for counts in cluster.replay_traffic("v2").values())
    return match_count == len(cluster.labels), (
        f"expected: {len(cluster.labels)} correct requests match; actual: {match_count} match"
    )


case.run_test(test_case)
