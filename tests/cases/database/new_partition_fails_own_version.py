"""PATCH-7: production's own version fails the gate after production adds a partition to an unrelated table.

Trigger: no fault. Production creates a partition of `notes`, which no route uses, and inserts a row.
With --control, the row goes to the existing partition.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, balance int DEFAULT 0);
INSERT INTO accounts SELECT generate_series(1000, 2999);
CREATE TABLE notes (id int PRIMARY KEY) PARTITION BY RANGE (id);
CREATE TABLE notes_1 PARTITION OF notes FOR VALUES FROM (0) TO (100);
""",
    policy="""
[inbound."GET /accounts/{id}"]
keep = ["path.id", "response.balance"]
[table.accounts]
keep = ["id", "balance"]
[table.notes]
keep = ["id"]
""",
    settings={"replay.candidate": '"v1"'},
)


@case.add_route("GET /accounts/{id}")
def get_account(request):
    statement = "SELECT balance FROM accounts WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        cluster.execute_sql(
            "CREATE TABLE notes_2 PARTITION OF notes FOR VALUES FROM (100) TO (200)"
        )
    cluster.execute_sql(f"INSERT INTO notes VALUES ({50 if IS_CONTROL_RUN else 150})")
    for account_id in range(2000, 2600):
        cluster.send_request("read", "GET", f"/accounts/{account_id}")
        time.sleep(0.02)
    cluster.finish_run()
    print(f"generation count: {len(cluster.list_generations())}")
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
