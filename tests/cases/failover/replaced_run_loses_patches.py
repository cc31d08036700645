"""LEDGER-8: after `run start --replace`, an executor lacks the session's own write to a new column.

Trigger: no fault. The candidate's migration adds and backfills `carts.fee_cents`, which it writes in
`POST /carts/{id}` and reads in the same session's quote. The run is replaced between the two
requests. With --control, it continues.
"""

import json

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE carts ADD fee_cents int")
    connection.cursor().execute("UPDATE carts SET fee_cents = 490")
"""
case = Case(
    policy="""
[inbound."POST /carts/{id}"]
keep = ["path.id"]
[inbound."POST /carts/{id}/quote"]
keep = ["path.id", "response.fee_cents"]
[table.carts]
keep = ["id"]
""",
    schema="CREATE TABLE carts (id int PRIMARY KEY);",
    settings={"service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION])},
)


@case.add_route("POST /carts/{id}")
def create_cart(request):
    values = (request.path_parameters["id"], *[490] * request.is_regressed)
    request.execute_sql("INSERT INTO carts VALUES %s", values)
    return {}


@case.add_route("POST /carts/{id}/quote")
def get_quote(request):
    expression = "fee_cents" if request.is_regressed else "490"
    statement = f"SELECT {expression} AS fee_cents FROM carts WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    for cart_id in range(1000, 1020):
        if cart_id == 1010 and not IS_CONTROL_RUN:
            cluster.start_run("--replace", "1")
        cluster.send_request("create", "POST", f"/carts/{cart_id}", session=cart_id)
    for cart_id in range(1000, 1020):
        cluster.send_request("quote", "POST", f"/carts/{cart_id}/quote", session=cart_id)
    match_count = cluster.finish_run()["quote"]["match"]
    actual = {"match_count": match_count, "gate_exit_status": cluster.check_gate()}
    return {"match_count": 20, "gate_exit_status": 0}, actual


case.run_test(test_case)
