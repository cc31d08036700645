"""WINDOW-1: equal calls after `call_window` never pair, so production's own version fails the gate.

Trigger:  A run with a control, and no fault or race. 20 of 70 checkouts send the same receipt on both
          sides 8 s after the response, with `baggage`. `--control` sends it after 0.1 s.
Expected: The gate passes: only a call "without the control's equal counterpart" is unowned (TALLY-7).
Actual:   20 `unowned_call` of each side. The waiver names the host, so it also covers a second charge.
"""

import json
import os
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
[outbound."POST /receipts"]
keep = ["request.amount_cents"]
[table.orders]
keep = ["id", "total_cents"]
""",
    settings={"replay.call_window": '"5s"'},
    environment={"DELAY_SECONDS": "0.1" if IS_CONTROL_RUN else "8"},
)
case.add_provider_route("POST /charges")(lambda request: {})
case.add_provider_route("POST /receipts")(lambda request: {})


@case.add_route("POST /checkout")
def check_out(request):
    total_cents = request.parse_json()["total_cents"]
    body = {"amount_cents": total_cents}
    request.call_provider("POST", "/charges", body)
    request.execute_sql("INSERT INTO orders (total_cents) VALUES (%s)", total_cents)
    if total_cents < 1020:
        delay_seconds = float(os.environ["DELAY_SECONDS"])
        threading.Timer(delay_seconds, request.call_provider, ("POST", "/receipts", body)).start()
    return {"total_cents": total_cents}


def test_case(cluster):
    cluster.start_run("--candidate", "v1")
    with ThreadPoolExecutor(8) as executor:
        for index in range(70):
            body = {"total_cents": 1000 + index}
            executor.submit(cluster.send_request, "correct", "POST", "/checkout", body)
            time.sleep(0.25)
    cluster.finish_run()
    print(json.loads(cluster.run_command("report", "--json"))["uncompared_effects"])
    return "gate exit status 0", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)
