"""AUDIT-11: after a worker's restart, a session does not read the write of its own GET request.

Trigger: `GET /carts/{id}` creates the cart if it is missing. The candidate's migration adds
`carts.fee_cents`, which it writes there and reads in the same session's `POST /carts/{id}/quote`. The
worker is killed and restarted between the two requests. With --control, it keeps running.
With --post, the cart is created by a POST request, and the worker is killed.
"""

import json
import sys

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE carts ADD fee_cents int")
"""
METHOD = "POST" if "--post" in sys.argv else "GET"
case = Case(
    policy=f"""
[inbound."{METHOD} /carts/{{id}}"]
keep = ["path.id"]
[inbound."POST /carts/{{id}}/quote"]
keep = ["path.id", "response.fee_cents"]
[table.carts]
keep = ["id"]
""",
    schema="CREATE TABLE carts (id int PRIMARY KEY);",
    settings={"service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION])},
)


@case.add_route("GET /carts/{id}")
@case.add_route("POST /carts/{id}")
def create_cart(request):
    values = (request.path_parameters["id"], *[490] * request.is_regressed)
    request.execute_sql("INSERT INTO carts VALUES %s ON CONFLICT DO NOTHING", values)
    return {}


@case.add_route("POST /carts/{id}/quote")
def get_quote(request):
    expression = "fee_cents" if request.is_regressed else "490"
    statement = f"SELECT {expression} AS fee_cents FROM carts WHERE id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    cluster.start_run()
    for cart_id in range(1000, 1020):
        cluster.send_request("create", METHOD, f"/carts/{cart_id}", session=cart_id)
    cluster.wait_for_verdicts()
    if not IS_CONTROL_RUN:
        cluster.stop_node("worker", "worker-1")
        cluster.start_node("worker", "worker-1")
    for cart_id in range(1000, 1020):
        cluster.send_request("quote", "POST", f"/carts/{cart_id}/quote", session=cart_id)
    match_count = cluster.finish_run()["quote"]["match"]
    return {"match_count": 20, "gate_exit_status": 0}, {
        "match_count": match_count,
        "gate_exit_status": cluster.check_gate(),
    }


case.run_test(test_case)
