"""TRACE-9: two requests with a large transaction turn off production's states, and the gate passes.

Trigger:  An import route stores 20 MB in one transaction, in production and in the candidate alike.
          It gets 2 requests in a row. Later, staff close 40 accounts, and each gets a deposit. The
          candidate has lost the condition `closed_at IS NULL`. There is no fault. `--control`
          stores 2 MB.
Expected: Each of the 40 deposits is a `mismatch`.
"""

import os
import time

from node_cluster import IS_CONTROL_RUN, Case

IMPORT_COUNT = 2
REGRESSED_COUNT = 40
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, closed_at timestamptz);
INSERT INTO accounts SELECT generate_series(1000, 2999);
CREATE TABLE documents (id serial PRIMARY KEY, content text);
""",
    policy="""
[inbound."POST /accounts/{account_id}/deposits"]
keep = ["path.account_id"]
[inbound."POST /imports"]
[table.accounts]
keep = ["id", "balance", "closed_at"]
[table.documents]
keep = ["id", "content"]
""",
    settings={"compare.gate.optional_routes": '["POST /imports"]'},
    environment={"DOCUMENT_COUNT": "2" if IS_CONTROL_RUN else "20"},
)


@case.add_route("POST /imports")
def import_documents(request):
    request.execute_sql(
        "INSERT INTO documents (content) SELECT repeat('-', 1000000) FROM generate_series(1, %s)",
        int(os.environ["DOCUMENT_COUNT"]),
    )
    return {}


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
    for _ in range(IMPORT_COUNT):
        cluster.send_request("import", "POST", "/imports")
        cluster.wait_for_verdicts()
    cluster.execute_sql("UPDATE accounts SET closed_at = now() WHERE id >= 2000")
    time.sleep(1)
    for account_id in range(2000, 2000 + REGRESSED_COUNT):
        cluster.send_request("regressed", "POST", f"/accounts/{account_id}/deposits")
    mismatch_count = cluster.finish_run()["regressed"]["mismatch"]
    print(f"`status` exits with {cluster.call_command('status').returncode}")
    return (
        f"{REGRESSED_COUNT} mismatches, gate exit status 1",
        f"{mismatch_count} mismatches, gate exit status {cluster.check_gate()}",
    )


case.run_test(test_case)
