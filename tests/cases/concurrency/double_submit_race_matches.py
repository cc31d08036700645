"""LEDGER-14: a candidate that charges twice for a double submit matches, and the gate passes.

Trigger: no fault. Two sessions submit each cart at once. Production's version holds a lock while it
checks for the order and charges, and the candidate does not.
With --control, the service delays the second submit, so that the first always gets the lock.
With --same-session, it does so too, and both submits have one session.
"""

import contextlib
import json
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

IS_SAME_SESSION = "--same-session" in sys.argv
case = Case(
    policy="""
[inbound."POST /checkout"]
keep = ["request.cart_id", "request.delay_ms"]
[outbound."POST /charges"]
keep = ["request.cart_id"]
[table.orders]
keep = ["cart_id"]
""",
    schema="CREATE TABLE orders (cart_id int PRIMARY KEY);",
)
checkout_lock = threading.Lock()
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /checkout")
def check_out(request):
    cart_id = request.parse_json()["cart_id"]
    time.sleep(request.parse_json()["delay_ms"] / 1000)
    with contextlib.nullcontext() if request.is_regressed else checkout_lock:
        if not request.execute_sql("SELECT 1 FROM orders WHERE cart_id = %s", cart_id):
            request.call_provider("POST", "/charges", {"cart_id": cart_id})
            if request.is_regressed:
                print("charged", flush=True)
            time.sleep(0.05)
            request.execute_sql("INSERT INTO orders VALUES (%s) ON CONFLICT DO NOTHING", cart_id)
    return {}


def test_case(cluster):
    def send_checkout(cart_id, index):
        session = f"{cart_id}x{0 if IS_SAME_SESSION else index}"
        body = {"cart_id": cart_id, "delay_ms": 30 * index * (IS_CONTROL_RUN or IS_SAME_SESSION)}
        cluster.send_request("submit", "POST", "/checkout", body, session=session)

    cluster.start_run()
    with ThreadPoolExecutor(2) as executor:
        for cart_id in range(70000, 70080):
            list(executor.map(send_checkout, [cart_id] * 2, range(2)))
    cluster.finish_run()
    paths = cluster.directory.glob("data/worker/*/logs/run-1-slot-0-candidate.log")
    charge_count = sum(path.read_text().count("charged") for path in paths)
    (route,) = json.loads(cluster.run_command("report", "--json"))["routes"]
    print(f"{charge_count} charges of the candidate for 80 carts; {route['unreproduced']}")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
