"""ENDURANCE-1: a regression that needs a commit just before its request is a mismatch.

Trigger:  Another service closes an account, and a deposit follows at once. Production stores nothing for a closed
          account, and only the candidate credits it. The responses are equal.
Expected: Each deposit is a mismatch.
Control:  The deposit follows after 0.3 s.
"""

import contextlib
import time

from node_cluster import IS_CONTROL_RUN, Case

ACCOUNT_IDS = range(7100, 7200)

case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, is_open boolean, cents int);
INSERT INTO accounts SELECT id, true, 0 FROM generate_series(7100, 7199) id;
""",
    policy="""
inbound."POST /deposits".keep = ["request.id"]
table.accounts.keep = ["id", "is_open", "cents"]
""",
)


@case.add_route("POST /deposits")
def create_deposit(request):
    statement = "UPDATE accounts SET cents = cents + 450 WHERE id = %s"
    request.execute_sql(
        statement + ("" if request.is_regressed else " AND is_open"), request.parse_json()["id"]
    )
    return {}


def test_case(cluster):
    import psycopg2

    cluster.start_run()
    with contextlib.closing(psycopg2.connect(cluster.database_url)) as connection:
        connection.autocommit = True
        for account_id in ACCOUNT_IDS:
            connection.cursor().execute(
                "UPDATE accounts SET is_open = false WHERE id = %s", [account_id]
            )
            time.sleep(0.3 * IS_CONTROL_RUN)
            cluster.send_request("deposit", "POST", "/deposits", {"id": account_id})
    return {"mismatch": len(ACCOUNT_IDS)}, dict(cluster.finish_run()["deposit"])


case.run_test(test_case)
