"""AUDIT-2: a data race passes the gate if an earlier request of the session has work after its response.

Trigger: `POST /visits` sends an analytics call 50 ms after its response. The session's next request
is `POST /checkout`, in which the candidate keeps the amount in a global variable.
With --control, the analytics call precedes the response.
"""

import os
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    policy="""
[inbound."POST /visits"]
[inbound."POST /checkout"]
keep = ["request.amount_cents", "response.amount_cents"]
[outbound."POST /events"]
[outbound."POST /charges"]
keep = ["request.amount_cents"]
""",
    schema="CREATE TABLE products (id int PRIMARY KEY);",
    environment={"HAS_LATE_CALL": "" if IS_CONTROL_RUN else "1"},
)
case.provider_routes.update({"POST /events": lambda _: {}, "POST /charges": lambda _: {}})
global_order = {}


@case.add_route("POST /visits")
def record_visit(request):
    if os.environ["HAS_LATE_CALL"]:
        threading.Timer(0.05, request.call_provider, ("POST", "/events", {})).start()
    else:
        request.call_provider("POST", "/events", {})
    return {}


@case.add_route("POST /checkout")
def charge_order(request):
    order = global_order if request.is_regressed else {}
    order.update(request.parse_json())
    time.sleep(0.02)
    charge = dict(order)
    if charge != request.parse_json():
        print("wrong charge", flush=True)
    request.call_provider("POST", "/charges", charge)
    return charge


def run_session(cluster, index):
    session = f"customer{index}"
    cluster.send_request("visit", "POST", "/visits", {}, session=session)
    time.sleep(0.5)
    body = {"amount_cents": 1000 + index * 37}
    cluster.send_request("checkout", "POST", "/checkout", body, session=session)


def test_case(cluster):
    cluster.start_run()
    for first_index in range(0, 160, 8):
        threads = [
            threading.Thread(target=run_session, args=(cluster, first_index + offset))
            for offset in range(8)
        ]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    cluster.finish_run()
    paths = cluster.directory.glob("data/worker/*/logs/*candidate.log")
    wrong_count = sum(path.read_text().count("wrong charge") for path in paths)
    print(f"the candidate charged another customer's amount {wrong_count} times")
    return {"gate_exit_status": 1}, {"gate_exit_status": cluster.check_gate()}


case.run_test(test_case)
