"""FOLLOWUP-3: derived writes of unrelated rows run in series across partitions.

Trigger:  The candidate adds a price to the added decimal column `accounts.spent`. Four clients send 600 orders at about
          60 a second, each for its own account. The run has two partitions.
Expected: All orders match within 30 s of the last one.
Control:  The candidate assigns the column.
"""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case

MIGRATION = """import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute("ALTER TABLE accounts ADD spent numeric(10, 2) DEFAULT 0")
"""
ORDER_COUNT = 600
case = Case(
    schema="""
CREATE TABLE accounts (id int PRIMARY KEY, order_count int DEFAULT 0);
INSERT INTO accounts SELECT generate_series(71000, 72999);
""",
    policy="""
shared.keep = ["path.id"]
inbound."POST /accounts/{id}" = {}
table.accounts.keep = ["id", "order_count"]
""",
    settings={
        "replay.sandboxes_per_shard": 2,
        "service.v2.migration_command": json.dumps([SYSTEM_PYTHON, "-c", MIGRATION]),
        "compare.rule": '[{ action = "accept", field = "*spent*", reason = "Added" }]',
    },
    environment={"SPENT": "9.95" if IS_CONTROL_RUN else "spent + 9.95"},
)


@case.add_route("POST /accounts/{id}")
def add_order(request):
    assignment = f", spent = {os.environ['SPENT']}" if request.is_regressed else ""
    statement = f"UPDATE accounts SET order_count = order_count + 1{assignment} WHERE id = %s"
    request.execute_sql(statement, request.path_parameters["id"])
    return {}


def test_case(cluster):
    def send_order(index):
        cluster.send_request("order", "POST", f"/accounts/{71000 + index}")
        time.sleep(0.06)

    cluster.start_run()
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_order, range(ORDER_COUNT)))
    start, counts = time.monotonic(), [0]
    while counts[-1] < ORDER_COUNT and time.monotonic() < start + 30:
        time.sleep(3)
        counts.append(len(cluster.list_verdicts()))
    print(f"verdict counts every 3 s: {counts}")
    cluster.count_outcomes()
    return ORDER_COUNT, counts[-1]


case.run_test(test_case)
