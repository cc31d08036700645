"""AUDIT-6: a migration that refuses one of production's rows turns off production's states, and the gate passes.

Trigger: the candidate's migration adds a required, positive `notes.kind`, which has a waiver. Production inserts
one note. Staff then close 40 accounts, and each gets a deposit. The candidate has lost the condition
`closed_at IS NULL`. With --control, production inserts no note.
With --partition, production instead adds a partition to an unrelated table.
"""

import json
import sys
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE notes ADD kind int NOT NULL CHECK (kind > 0)")
"""
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, closed_at timestamptz);
INSERT INTO accounts SELECT generate_series(1000, 2999);
CREATE TABLE notes (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE notes_1 PARTITION OF notes FOR VALUES FROM (0) TO (100);
""",
    policy="""
[inbound."POST /accounts/{account_id}/deposits"]
keep = ["path.account_id"]
[table.accounts]
keep = ["id", "balance", "closed_at"]
[table.notes]
keep = ["id"]
""",
    settings={}
    if "--partition" in sys.argv
    else {
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.gate.waiver": '[{ kind = "migration_schema", name = "*", reason = "Reviewed" }]',
    },
)


@case.add_route("POST /accounts/{account_id}/deposits")
def add_deposit(request):
    condition = "" if request.is_regressed else " AND closed_at IS NULL"
    request.execute_sql(
        "UPDATE accounts SET balance = balance + 5 WHERE id = %s" + condition,
        request.path_parameters["account_id"],
    )
    return {}


def test_case(cluster):
    cluster.start_run()
    if "--partition" in sys.argv:
        cluster.execute_sql(
            "CREATE TABLE notes_2 PARTITION OF notes FOR VALUES FROM (100) TO (200);"
            "INSERT INTO notes VALUES (150)"
        )
    elif not IS_CONTROL_RUN:
        cluster.execute_sql("INSERT INTO notes VALUES (1)")
    cluster.execute_sql("UPDATE accounts SET closed_at = now() WHERE id >= 2000")
    time.sleep(1)
    for account_id in range(2000, 2040):
        cluster.send_request("regressed", "POST", f"/accounts/{account_id}/deposits")
    cluster.wait_for_verdicts()
    print(f"`status` exits with {cluster.call_command('status').returncode}")
    match_count = cluster.finish_run()["regressed"]["match"]
    return {"match_count": 0, "gate_exit_status": 1}, {
        "match_count": match_count,
        "gate_exit_status": cluster.check_gate(),
    }


case.run_test(test_case)
