"""TALLY-8: 30 delayed calls have a wrong amount, nothing is reported, and the gate passes.

Trigger:  A run with a control, default `call_window`, and no fault. 60 checkouts authorize a
          payment. The first 30 capture it 8 s later, and the candidate captures 100 times the
          amount. `--control` captures with `PUT`, which no request uses within its `call_window`.
Expected: The gate fails with `unowned_call` (GATE-2).
Actual:   Every request matches, no effect or race is counted, and the gate passes.
"""

import json
import threading
import time

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    schema="CREATE TABLE orders (id serial PRIMARY KEY, total_cents int)",
    policy="""
[inbound."POST /checkout"]
keep = ["request.total_cents", "request.method", "response.total_cents"]
[outbound."POST /authorizations"]
keep = ["request.amount_cents"]
[outbound."POST /captures"]
keep = ["request.amount_cents"]
[outbound."PUT /captures"]
keep = ["request.amount_cents"]
[table.orders]
keep = ["id", "total_cents"]
""",
    settings={"replay.call_window": '"5s"'},
)
for route in ("POST /authorizations", "POST /captures", "PUT /captures"):
    case.add_provider_route(route)(lambda request: {})


@case.add_route("POST /checkout")
def check_out(request):
    body = request.parse_json()
    total_cents = body["total_cents"]
    request.call_provider("POST", "/authorizations", {"amount_cents": total_cents})
    request.execute_sql("INSERT INTO orders (total_cents) VALUES (%s)", total_cents)
    if total_cents < 1030:
        capture = {"amount_cents": total_cents * (100 if request.is_regressed else 1)}
        threading.Timer(8, request.call_provider, (body["method"], "/captures", capture)).start()
    return {"total_cents": total_cents}


def test_case(cluster):
    cluster.start_run()
    for total_cents in range(1000, 1060):
        body = {"total_cents": total_cents, "method": "PUT" if IS_CONTROL_RUN else "POST"}
        cluster.send_request("checkout", "POST", "/checkout", body)
        time.sleep(0.4)
    cluster.finish_run()
    report = json.loads(cluster.run_command("report", "--json"))
    print(f"uncompared: {report['uncompared_effects']}; {report['routes'][0]['unreproduced']}")
    print(f"untested: {report['untested']}")
    return "gate exit status 1", f"gate exit status {cluster.check_gate()}"


case.run_test(test_case)
