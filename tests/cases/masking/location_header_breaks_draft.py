"""ROUTE-1: `setup` exits with 2 and writes no policy if a response has `Location: /orders/7`.

Trigger: `POST /orders` answers 201 with the `Location` of the new order, and the sample also has
`GET /orders/{id}`.
Expected: `setup` exits with 0 and writes a draft that `policy check` parses.
Actual: 'key `inbound."POST /orders".keep` has the value "path.order_id", but the route's template
has no such parameter'. The sample is lost, and neither file is written.
Cause: `write_url` (crates/masking/src/format/target.rs) logs the path parameters of the target's
route as leaves of the exchange, and `draft_routes` (crates/audit/src/suggest/routes.rs) lists them
in the section of the request's route.
--control: the response has no `Location`.
"""

import itertools
import signal
import subprocess
import time

from cluster import IS_CONTROL, Response, is_listening, wait_until
from user_cluster import Case, exit_with_result

case = Case(policy="")
order_ids = itertools.count(1)


@case.add_route("POST /orders")
def create_order(request):
    order_id = next(order_ids)
    return Response(
        {"id": order_id}, 201, {} if IS_CONTROL else {"location": f"/orders/{order_id}"}
    )


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    return {"id": int(request.path_parameters["order_id"]), "status": "paid"}


def test_case(cluster):
    process = cluster.start_process(
        [cluster.binary, "setup"],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    wait_until(lambda: is_listening(cluster.ports["gateway"]), "the gateway")
    time.sleep(3)
    for _ in range(20):
        order_id = cluster.send_request("create", "POST", "/orders", {}).parse_json()["id"]
        cluster.send_request("read", "GET", f"/orders/{order_id}")
    time.sleep(1)
    process.send_signal(signal.SIGINT)
    print(process.communicate(timeout=60)[0])
    has_draft = "POST /orders" in (cluster.directory / "policy.toml").read_text()
    exit_with_result(
        {"exit_status": 0, "has_draft": True},
        {"exit_status": process.returncode, "has_draft": has_draft},
    )


case.run_test(test_case, starts_shadow=False)
