"""BOUND-2: a wrong value in a new column matches while the partition that writes it is stalled.

Trigger:  As in wrong_new_column_of_other_partition_matches.py, on a saved range. After its first write,
          the writing session has a request that needs more CPU time in a sandbox than `max_lag`.
Expected: No read matches.
Cause:    A request stops waiting for a partition that has not advanced for half of `max_lag`
          (`DifferenceFeed::wait_until`), and nothing recorded that.
Control:  That request is fast.
"""

import json
import os
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

ORDER_IDS = range(1000, 1012)
CPU_SECONDS = 0 if IS_CONTROL_RUN else 20
MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE items ADD total_cents int")
"""
case = Case(
    policy="""
inbound."POST /items".keep = ["request.order_id"]
inbound."POST /statistics".keep = ["query.seconds"]
inbound."GET /orders/{id}".keep = ["path.id", "response.total_cents"]
table.items.keep = ["order_id", "price_cents"]
""",
    schema="CREATE TABLE items (order_id int PRIMARY KEY, price_cents int);",
    settings={
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "replay.sandboxes_per_shard": 2,
        "replay.max_lag": '"10s"',
        "replay.request_timeout": '"4m"',
    },
)


@case.add_route("POST /items")
def create_item(request):
    values = (request.parse_json()["order_id"], 850)
    request.execute_sql("INSERT INTO items VALUES %s", values + (8,) * request.is_regressed)
    return {}


@case.add_route("POST /statistics")
def compute_statistics(request):
    end = os.times().user + int(request.query["seconds"]) * ("SERVICE_VERSION" in os.environ)
    while os.times().user < end:
        sum(range(100_000))
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    expression = "coalesce(total_cents, price_cents)" if request.is_regressed else "price_cents"
    statement = f"SELECT {expression} AS total_cents FROM items WHERE order_id = %s"
    return dict(request.execute_sql(statement, request.path_parameters["id"])[0])


def test_case(cluster):
    started_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())

    def create_and_read(label, order_id):
        cluster.send_request("create", "POST", "/items", {"order_id": order_id}, session="staff")
        time.sleep(0.05)
        cluster.send_request(label, "GET", f"/orders/{order_id}", session=f"customer{order_id}")

    create_and_read("first_read", 999)
    time.sleep(3)
    cluster.send_request("slow", "POST", f"/statistics?seconds={CPU_SECONDS}", session="staff")
    for order_id in ORDER_IDS:
        create_and_read("read", order_id)
    time.sleep(1)
    ended_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 1))
    time.sleep(1.5)
    cluster.start_run("--from", started_at, "--to", ended_at, "--wait")
    outcomes = cluster.count_outcomes()["read"]
    return (len(ORDER_IDS), 0), (outcomes.total(), outcomes["match"])


case.run_test(test_case)
