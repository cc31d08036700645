"""CONSTRAINT-1: every execution fails on a NOT VALID check if the service has an open read transaction.

Trigger:  a table has a CHECK that is NOT VALID. The service reads it on a connection without
          autocommit, which is psycopg2's default, and so keeps its ACCESS SHARE lock.
Expected: reads of rows that another actor has updated match, and the gate passes.
Control:  the constraint is valid.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

REQUEST_COUNT, CLIENT_COUNT = 12, 1
case = DatabaseCase(
    schema=f"""
CREATE TABLE orders (order_id int PRIMARY KEY, status text);
INSERT INTO orders SELECT generate_series(7000, 9999), 'open';
ALTER TABLE orders ADD CHECK (status <> '') {"" if IS_CONTROL else "NOT VALID"};
""",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id", "response.status"]
[table.orders]
keep = ["order_id", "status"]
""",
)
if "--serve" in sys.argv:
    import psycopg2

    # Without autocommit, the connection stays in a transaction after its first query.
    read_connection = psycopg2.connect(os.environ["DATABASE_URL"])
    read_connection.cursor().execute("SELECT count(*) FROM orders")


@case.add_route("POST /orders")
def get_status(request):
    order_id = request.parse_json()["order_id"]
    cursor = read_connection.cursor()
    cursor.execute("SELECT status FROM orders WHERE order_id = %s", [order_id])
    return {"status": cursor.fetchone()[0]}


def test_case(cluster):
    def send_request(index):
        statement = "UPDATE orders SET status = 'shipped' WHERE order_id = %s"
        cluster.execute_in_production(statement, [7000 + index])
        response = cluster.send_request("order", "POST", "/orders", {"order_id": 7000 + index})
        if response.status != 200:
            sys.exit(f"production answered with status {response.status}")
        time.sleep(0.03)

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        list(executor.map(send_request, range(REQUEST_COUNT)))
    outcomes = dict(cluster.replay_traffic("v1")["order"])
    gate_status, gate_output = cluster.check_gate()
    print(gate_output[-1500:])
    return (
        gate_status == 0 and outcomes == {"match": REQUEST_COUNT},
        f"expected: only matches, gate exit status 0; actual: {outcomes}, status {gate_status}",
    )


case.run_test(test_case)
