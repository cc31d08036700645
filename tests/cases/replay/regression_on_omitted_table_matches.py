"""AUDIT-6: a regression that needs another writer's row in a table whose changes the migrated schema refuses is a match.

Trigger: the candidate's migration adds a required, positive `freezes.kind`, which has a waiver. Staff insert
a row into `freezes`, which suspends all deposits. The candidate has lost that condition.
With --control, the column is nullable.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

CONSTRAINT = "" if IS_CONTROL_RUN else "NOT NULL CHECK (kind > 0)"
MIGRATION = f"""import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE freezes ADD kind int {CONSTRAINT}")
"""
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0);
INSERT INTO accounts SELECT generate_series(1000, 2999);
CREATE TABLE freezes (id int PRIMARY KEY);
""",
    policy="""
[inbound."POST /accounts/{account_id}/deposits"]
keep = ["path.account_id"]
[table."*"]
keep = ["id", "balance"]
""",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.gate.waiver": '[{ kind = "migration_schema", name = "*", reason = "Reviewed" }]',
    },
)


@case.add_route("POST /accounts/{account_id}/deposits")
def add_deposit(request):
    condition = "" if request.is_regressed else " AND NOT EXISTS (TABLE freezes)"
    request.execute_sql(
        "UPDATE accounts SET balance = balance + 5 WHERE id = %s" + condition,
        request.path_parameters["account_id"],
    )
    return {}


def test_case(cluster):
    cluster.start_run()
    cluster.execute_sql("INSERT INTO freezes VALUES (1)")
    time.sleep(1)
    for account_id in range(2000, 2020):
        cluster.send_request("wrong", "POST", f"/accounts/{account_id}/deposits")
    match_count = cluster.finish_run()["wrong"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 0, "gate_exit_status": 1}, actual


case.run_test(test_case)
