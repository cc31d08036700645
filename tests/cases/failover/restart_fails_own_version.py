"""LEDGER-13: after a worker's restart, production's own version fails the gate for unowned rows.

Trigger: a login creates the customer's wallet, with a random code, unless it exists. The customers
log in again in new sessions. The worker is killed and restarted between the two logins.
With --control, it keeps running. With --other-writer, there is no fault, and another service
creates the wallets after the snapshot.
"""

import secrets
import sys

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /login"]
keep = ["request.customer_id"]
[table.wallets]
keep = ["customer_id", "code"]
""",
    schema="CREATE TABLE wallets (customer_id int PRIMARY KEY, code text);",
    settings={"replay.candidate": '"v1"'},
)


@case.add_route("POST /login")
def log_in(request):
    statement = "INSERT INTO wallets VALUES (%s, %s) ON CONFLICT DO NOTHING"
    request.execute_sql(statement, request.parse_json()["customer_id"], secrets.token_hex(8))
    return {}


def send_logins(cluster, label):
    for customer_id in range(70000, 70020):
        cluster.send_request(label, "POST", "/login", {"customer_id": customer_id})


def test_case(cluster):
    cluster.start_run()
    if "--other-writer" in sys.argv:
        cluster.execute_sql("INSERT INTO wallets SELECT generate_series(70000, 70019), 'imported'")
    else:
        send_logins(cluster, "first")
        cluster.wait_for_verdicts()
        if not IS_CONTROL_RUN:
            cluster.stop_node("worker", "worker-1")
            cluster.start_node("worker", "worker-1")
    send_logins(cluster, "second")
    cluster.finish_run()
    return {"gate_exit_status": 0}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
