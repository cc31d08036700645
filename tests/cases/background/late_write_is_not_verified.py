"""AUDIT-9: an execution does not wait for a write that follows the response by 600 ms, so its regression matches.

Trigger: `POST /accounts/{account_id}/deposits` responds, and credits the account 600 ms later, within
`call_window`. Staff close the accounts after the snapshot. The candidate has lost the condition
`closed_at IS NULL`. With --control, the delay is 100 ms.
"""

import os
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0, closed_at timestamptz);
INSERT INTO accounts SELECT generate_series(1000, 2999);
""",
    policy="""
[inbound."POST /accounts/{account_id}/deposits"]
keep = ["path.account_id"]
[table.accounts]
keep = ["id", "balance", "closed_at"]
""",
    settings={"replay.call_window": '"2s"'},
    environment={"DELAY_SECONDS": "0.1" if IS_CONTROL_RUN else "0.6"},
)


@case.add_route("POST /accounts/{account_id}/deposits")
def add_deposit(request):
    condition = "" if request.is_regressed else " AND closed_at IS NULL"
    statement = "UPDATE accounts SET balance = balance + 5 WHERE id = %s" + condition
    arguments = (statement, request.path_parameters["account_id"])
    threading.Timer(float(os.environ["DELAY_SECONDS"]), request.execute_sql, arguments).start()
    return {}


def test_case(cluster):
    cluster.start_run()
    cluster.execute_sql("UPDATE accounts SET closed_at = now() WHERE id >= 2000")
    time.sleep(1)
    for account_id in range(1980, 2020):
        label = "regressed" if account_id >= 2000 else "open"
        cluster.send_request(label, "POST", f"/accounts/{account_id}/deposits")
        time.sleep(0.4)
    match_count = cluster.finish_run()["regressed"]["match"]
    return {"match_count": 0, "gate_exit_status": 1}, {
        "match_count": match_count,
        "gate_exit_status": cluster.check_gate(),
    }


case.run_test(test_case)
