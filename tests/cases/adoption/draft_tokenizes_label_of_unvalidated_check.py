"""VERIFY-4: a draft masks the labels of a `NOT VALID` list, although every row has one of them.

Trigger: `orders.status` has `CHECK (status IN ('pending', 'Awaiting Pickup')) NOT VALID`, as a migration without a long
lock leaves it. All sampled rows are `pending`. Later, production sets the other label. With `--sampled`, the sample has both.
Expected: with the unedited draft of `setup`, each request matches on production's own version.
Actual: the type `label` tokenizes the listed label, which violates the check. With `--sampled`, the column is a constant.
Cause: `classify_column` (crates/audit/src/suggest/tables.rs) skips a check that is not validated, so its labels are not declared.
--control: the check is validated.
"""

import sys

from cluster import IS_CONTROL
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

case = Case(
    policy="",
    schema=f"""
    CREATE TABLE orders (id serial PRIMARY KEY, status text);
    INSERT INTO orders (status) SELECT 'pending' FROM generate_series(1, 60);
    {"INSERT INTO orders (status) VALUES ('Awaiting Pickup');" * ("--sampled" in sys.argv)}
    ALTER TABLE orders ADD CHECK (status IN ('pending', 'Awaiting Pickup')) {"" if IS_CONTROL else "NOT VALID"};
    """,
)


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    statement = "SELECT (status = 'pending')::int AS count FROM orders WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["order_id"])[0])


def test_case(cluster):
    def send_traffic():
        for index in range(1, 13):
            cluster.send_request("order", "GET", f"/orders/{index}")

    run_setup(cluster, send_traffic)
    cluster.start_shadow_or_exit()
    cluster.execute_sql("UPDATE orders SET status = 'Awaiting Pickup' WHERE id <= 6")
    send_traffic()
    outcomes = cluster.replay_traffic("v1")
    print(cluster.run_command("status"))
    exit_with_result({"match": 12}, dict(outcomes["order"]))


case.run_test(test_case, starts_shadow=False)
