"""CHECK-4: a wrong write matches if a later commit during the request would have made it correct.

Trigger:  The service ignores a deposit to a frozen account, and then calls a provider for 500 ms.
          Meanwhile staff unfreeze the account, and afterwards another account is updated. The
          candidate has lost the condition `NOT is_frozen`. `--control` leaves the account frozen.
Expected: No deposit is a `match`, and the gate fails.
Actual:   Each deposit is a `match`, and the gate passes.
"""

import time

import psycopg2

from node_cluster import IS_CONTROL_RUN, Case

ACCOUNT_IDS = range(1000, 1010)
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, is_frozen bool DEFAULT false);
INSERT INTO accounts SELECT generate_series(1000, 1010);
""",
    policy="""
[inbound."POST /accounts/{account_id}/deposits"]
keep = ["path.account_id"]
[outbound."POST /audits"]
[table.accounts]
keep = ["id", "balance", "is_frozen"]
""",
)


@case.add_route("POST /accounts/{account_id}/deposits")
def add_deposit(request):
    condition = "" if request.is_regressed else " AND NOT is_frozen"
    request.execute_sql(
        "UPDATE accounts SET balance = balance + 5 WHERE id = %s" + condition,
        request.path_parameters["account_id"],
    )
    request.call_provider("POST", "/audits", {})
    return {}


def test_case(cluster):
    connection = psycopg2.connect(cluster.database_url)
    connection.autocommit = True
    cursor = connection.cursor()

    @case.add_provider_route("POST /audits")
    def create_audit(_request):
        time.sleep(0.15)
        if not IS_CONTROL_RUN:
            cursor.execute("UPDATE accounts SET is_frozen = false WHERE id = %s", [account_id])
        time.sleep(0.35)
        return {}

    cluster.start_run()
    cursor.execute("UPDATE accounts SET is_frozen = true")
    time.sleep(1)
    for account_id in ACCOUNT_IDS:
        cluster.send_request("deposit", "POST", f"/accounts/{account_id}/deposits")
        cursor.execute("UPDATE accounts SET balance = balance + 70 WHERE id = 1010")
    total = cluster.execute_sql("SELECT sum(balance) FROM accounts WHERE id < 1010").strip()
    print(f"production's deposits total {total}")
    match_count = cluster.finish_run()["deposit"]["match"]
    return (
        "0 wrong deposits match, gate exit status 1",
        f"{match_count} wrong deposits match, gate exit status {cluster.check_gate()}",
    )


case.run_test(test_case)
