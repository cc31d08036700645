"""EDGE-4: a worker commits a request's verdict before it counts the request's traffic to a sandbox
service, so the gate can pass if that worker is killed.

Trigger: the candidate writes to an `egress.service` for one request. The worker is killed as soon
as that request has its verdict.
Expected: the report lists the traffic.
Actual: it does not, since the next worker does not repeat the request.
Cause: the traffic was counted only every 5 s (crates/replay/src/partition/mod.rs).
"""

import json

from node_cluster import SYSTEM_PYTHON, Case, send_request

STORE_PORT = 16379
case = Case(policy='[inbound."GET /menu"]\n[inbound."GET /prices"]')


@case.add_route("PUT /store")
def put_value(request):
    return {}


@case.add_route("GET /{page}")
def get_page(request):
    if request.is_regressed and request.path_parameters["page"] == "prices":
        send_request(STORE_PORT, "PUT", "/store", {})
    return {}


def configure_store(cluster):
    service_directory = cluster.directory / "service"
    store = {
        "command": [
            SYSTEM_PYTHON,
            "-B",
            f"{service_directory}/case.py",
            "--serve",
            str(STORE_PORT),
        ],
        "mounts": [str(service_directory)],
        "port": STORE_PORT,
        "addresses": [f"127.0.0.1:{STORE_PORT}"],
    }
    case.settings.update(
        {f"egress.service.store.{key}": json.dumps(value) for key, value in store.items()}
    )


def test_case(cluster):
    cluster.start_run()
    for page in ("menu", "prices"):
        cluster.send_request(page, "GET", f"/{page}")
        cluster.wait_for_verdicts()
    cluster.stop_node("worker", "worker-1")
    is_listed = "service_traffic" in cluster.run_command("report", "--format", "json")
    return "the traffic is listed: True", f"the traffic is listed: {is_listed}"


case.run_test(test_case, configure_store)
