"""SIGN: a data race passes the gate if another session's write names the same order just afterwards.

Trigger:  The candidate keeps a checkout's amount in a global variable. After each response, the
          provider posts a webhook with the order's ID. `--control` sends it 500 ms later.
Expected: The gate fails for a concurrency regression.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /webhooks"]
keep = ["request.order_id"]
[inbound."POST /checkout"]
keep = ["request.order_id", "request.amount_cents", "response.amount_cents"]
[outbound."POST /charges"]
keep = ["request.amount_cents"]
""",
    schema="CREATE TABLE products (id int PRIMARY KEY);",
    settings={"storage.closing_lag": '"4s"'},
)
case.provider_routes["POST /charges"] = lambda _: {}
global_order = {}


@case.add_route("POST /webhooks")
def acknowledge_webhook(request):
    return {}


@case.add_route("POST /checkout")
def charge_order(request):
    order = global_order if request.is_regressed else {}
    order["amount_cents"] = amount_cents = request.parse_json()["amount_cents"]
    time.sleep(0.02)
    charge = dict(order)
    if charge["amount_cents"] != amount_cents:
        print("wrong charge", flush=True)
    request.call_provider("POST", "/charges", charge)
    return charge


def test_case(cluster):
    def send_order(index):
        order = {"order_id": 700000 + index}
        body = {**order, "amount_cents": 1000 + index * 37}
        cluster.send_request("checkout", "POST", "/checkout", body)
        time.sleep(0.5 if IS_CONTROL_RUN else 0.005)
        cluster.send_request("webhook", "POST", "/webhooks", order)

    cluster.start_run()
    with ThreadPoolExecutor(4) as executor:
        for first_index in range(0, 100, 4):
            list(executor.map(send_order, range(first_index, first_index + 4)))
            time.sleep(0.13)
    cluster.finish_run()
    paths = cluster.directory.glob("data/worker/*/logs/*candidate.log")
    print(f"{sum(path.read_text().count('wrong charge') for path in paths)} wrong charges")
    return {"gate": 1}, {"gate": cluster.check_gate()}


case.run_test(test_case)
