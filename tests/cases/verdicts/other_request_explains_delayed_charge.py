"""TALLY-7: a second charge after `call_window` is reported nowhere, and the gate passes.

Trigger:  A run with a control, and no fault. Checkouts overlap, and every fifth has a total of 0 and
          makes no charge. For 6 checkouts the candidate charges again 8 s after its response, with
          the request's `baggage`. `--control` has no checkout with a total of 0.
Expected: The gate fails with 6 calls as `unowned_call` (GATE-2).
Actual:   Every request matches, the report has no uncompared effect, and the gate passes.
"""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE orders (id serial PRIMARY KEY, total_cents int)",
    policy="""
[inbound."POST /checkout"]
keep = ["request.total_cents", "response.total_cents"]
[outbound."POST /charges"]
keep = ["request.amount_cents"]
[table.orders]
keep = ["id", "total_cents"]
""",
    settings={"replay.call_window": '"5s"'},
)
case.add_provider_route("POST /charges")(lambda request: {})


@case.add_route("POST /checkout")
def check_out(request):
    total_cents = request.parse_json()["total_cents"]
    arguments = ("POST", "/charges", {"amount_cents": total_cents})
    time.sleep(0.25)
    if total_cents:
        request.call_provider(*arguments)
    request.execute_sql("INSERT INTO orders (total_cents) VALUES (%s)", total_cents)
    if request.is_regressed and request.headers["x-request-id"].startswith("regressed"):
        threading.Timer(8, request.call_provider, arguments).start()
    return {"total_cents": total_cents}


def test_case(cluster):
    def send_checkout(index):
        label = "regressed" if index % 10 == 2 and 10 < index < 70 else "correct"
        total_cents = 1000 + index if index % 5 or IS_CONTROL_RUN else 0
        cluster.send_request(label, "POST", "/checkout", {"total_cents": total_cents})

    cluster.start_run()
    with ThreadPoolExecutor(8) as executor:
        for index in range(180):
            executor.submit(send_checkout, index)
            time.sleep(0.1)
    cluster.finish_run()
    report = json.loads(cluster.run_command("report", "--json"))
    print(f"uncompared: {report['uncompared_effects']}; {report['routes'][0]['unreproduced']}")
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)
