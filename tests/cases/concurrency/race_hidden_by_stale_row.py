"""AUDIT-1: a data race passes the gate if the response has a value that changed after the snapshot.

Trigger: staff change `products.delivery_days` once after the snapshot. `POST /checkout` returns that
column, and the candidate keeps the amount in a global variable.
With --control, the row is not changed.
"""

import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /checkout"]
keep = ["request.amount_cents", "response.amount_cents", "response.delivery_days"]
[outbound."POST /charges"]
keep = ["request.amount_cents"]
[table.products]
keep = ["id", "delivery_days"]
""",
    schema="""
CREATE TABLE products (id int PRIMARY KEY, delivery_days int);
INSERT INTO products VALUES (1, 3);
""",
)
case.provider_routes["POST /charges"] = lambda _: {}
global_order = {}


@case.add_route("POST /checkout")
def charge_order(request):
    order = global_order if request.is_regressed else {}
    order.update(request.parse_json())
    (product,) = request.execute_sql("SELECT delivery_days FROM products")
    time.sleep(0.02)
    charge = dict(order)
    if charge != request.parse_json():
        print("wrong charge", flush=True)
    request.call_provider("POST", "/charges", charge)
    return {**charge, **product}


def send_checkout(cluster, index):
    cluster.send_request("checkout", "POST", "/checkout", {"amount_cents": 1000 + index * 37})


def test_case(cluster):
    cluster.start_run()
    if not IS_CONTROL_RUN:
        cluster.execute_sql("UPDATE products SET delivery_days = 5")
    time.sleep(1)
    for first_index in range(0, 160, 8):
        threads = [
            threading.Thread(target=send_checkout, args=(cluster, first_index + offset))
            for offset in range(8)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        time.sleep(0.3)
    cluster.finish_run()
    paths = cluster.directory.glob("data/worker/*/logs/*candidate.log")
    wrong_count = sum(path.read_text().count("wrong charge") for path in paths)
    print(f"the candidate charged another customer's amount {wrong_count} times")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
