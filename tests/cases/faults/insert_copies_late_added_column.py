"""DEFERRED-1: a session must read its insert with the value that another partition's late row gives it.

Trigger:  The candidate's migration adds `kitchens.zone_name` and `orders.zone_name`. One session sets a kitchen's zone.
          Another places an order there, which copies both columns of the zone, and reads that order at once. The
          candidate answers from the added column, which is correct. The run has two partitions.
Expected: Every request matches.
Note:     The insert is executed again once the kitchen's row has arrived, and the read's check must wait for that.
Control:  The run has one partition.
"""

import json
import time

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    for table in ("kitchens", "orders"):
        connection.cursor().execute(f"ALTER TABLE {table} ADD zone_name text")
"""
KITCHEN_IDS = range(71000, 71016)
case = Case(
    schema="""
CREATE TABLE kitchens (id int PRIMARY KEY, zone int DEFAULT 0);
CREATE TABLE orders (id int PRIMARY KEY, zone int);
INSERT INTO kitchens SELECT generate_series(71000, 71099);
""",
    policy="""
shared.keep = ["body.zone", "body.kitchen_id", "path.id"]
inbound."PUT /kitchens/{id}" = {}
inbound."PUT /orders/{id}" = {}
inbound."GET /orders/{id}" = {}
table.kitchens.keep = ["id", "zone"]
table.orders.keep = ["id", "zone"]
""",
    settings={
        "replay.sandboxes_per_shard": 1 if IS_CONTROL_RUN else 2,
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*zone_name", reason = "Added" }]',
    },
)


@case.add_route("PUT /kitchens/{id}")
def set_zone(request):
    zone = int(request.parse_json()["zone"])
    name = f", zone_name = 'zone{zone}'" if request.is_regressed else ""
    statement = f"UPDATE kitchens SET zone = {zone}{name} WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    return {}


@case.add_route("PUT /orders/{id}")
def place_order(request):
    columns = "zone, zone_name" if request.is_regressed else "zone"
    statement = f"INSERT INTO orders SELECT %s, {columns} FROM kitchens WHERE id = %s"
    order_id = int(request.path_parameters["id"])
    request.execute_sql(statement, order_id, request.parse_json()["kitchen_id"])
    return {}


@case.add_route("GET /orders/{id}")
def get_order(request):
    value = "substr(zone_name, 5)::int" if request.is_regressed else "zone"
    statement = f"SELECT {value} AS zone FROM orders WHERE id = %s"
    return request.execute_sql(statement, request.path_parameters["id"])[0]


def test_case(cluster):
    cluster.start_run()
    for index, kitchen_id in enumerate(KITCHEN_IDS):
        body, session = {"zone": 300 + index}, f"owner{index}"
        cluster.send_request("zone", "PUT", f"/kitchens/{kitchen_id}", body, session=session)
        target, session = f"/orders/{82000 + index}", f"guest{index}"
        cluster.send_request("order", "PUT", target, {"kitchen_id": kitchen_id}, session=session)
        cluster.send_request("read", "GET", target, session=session)
        time.sleep(0.3)
    outcomes = cluster.finish_run()
    expected = {label: {"match": len(KITCHEN_IDS)} for label in ("zone", "order", "read")}
    return (expected, 0), ({it: dict(outcomes[it]) for it in expected}, cluster.check_gate())


case.run_test(test_case)
