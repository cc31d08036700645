"""PATCH-9: production's own version fails the gate if a GET writes only on the snapshot's rows.

Trigger: no fault. `GET /orders/{id}/wallet` creates the wallet of the order's customer, with a random code,
unless it exists. Another service has created the wallets after the snapshot, with a balance.
With --control, no other service creates them.
"""

import secrets
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."GET /orders/{id}/wallet"]
keep = ["path.id", "response.balance"]
[table.orders]
keep = ["id", "customer_id"]
[table.wallets]
keep = ["customer_id", "code", "balance"]
""",
    schema="""
CREATE TABLE orders (id int PRIMARY KEY, customer_id int);
INSERT INTO orders SELECT id, id + 10000 FROM generate_series(70000, 70019) AS id;
CREATE TABLE wallets (customer_id int PRIMARY KEY, code text, balance int);
""",
    settings={"replay.candidate": '"v1"'},
)


@case.add_route("GET /orders/{id}/wallet")
def get_wallet(request):
    statement = "SELECT customer_id FROM orders WHERE id = %s"
    customer_id = request.execute_sql(statement, request.path_parameters["id"])[0]["customer_id"]
    statement = "INSERT INTO wallets VALUES (%s, %s, 0) ON CONFLICT DO NOTHING"
    request.execute_sql(statement, customer_id, secrets.token_hex(8))
    statement = "SELECT balance FROM wallets WHERE customer_id = %s"
    return dict(request.execute_sql(statement, customer_id)[0])


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        cluster.execute_sql("INSERT INTO wallets SELECT customer_id, 'imported', 500 FROM orders")
    time.sleep(1)
    for order_id in range(70000, 70020):
        cluster.send_request("read", "GET", f"/orders/{order_id}/wallet")
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
