"""RECORD-13: an executor does not show a session what it wrote to an `egress.service`, and the read
is a `mismatch`.

Trigger:  No fault. The candidate also writes each order's state to a key-value store (an
`egress.service`, with a waiver), and
          reads it from there. The reads follow writes that come after their route's first 256
          matches. `--control` omits the 300 earlier writes.
Expected: Each read is a `match`.
Actual:   Each read is a `mismatch`, with the state "unknown", and the gate fails.
"""

import json

from node_cluster import IS_CONTROL_RUN, SYSTEM_PYTHON, Case, Response, send_request

STORE_PORT = 16379
case = Case(
    schema="CREATE TABLE orders (id int PRIMARY KEY, state text);",
    policy="""
[inbound."POST /orders"]
keep = ["request.order_id"]
[inbound."GET /orders/{order_id}"]
keep = ["path.order_id", "response.state"]
[table.orders]
keep = ["id", "state"]
""",
    settings={
        "compare.gate.waiver": '[{ kind = "service_traffic", name = "store", reason = "New read model" }]',
    },
)
stored_values = {}


@case.add_route("PUT /store/{key}")
def put_value(request):
    stored_values[request.path_parameters["key"]] = request.parse_json()
    return {}


@case.add_route("GET /store/{key}")
def get_value(request):
    return stored_values.get(request.path_parameters["key"], {"state": "unknown"})


@case.add_route("POST /orders")
def create_order(request):
    order_id = request.parse_json()["order_id"]
    request.execute_sql("INSERT INTO orders VALUES (%s, 'placed')", order_id)
    if request.is_regressed:
        send_request(STORE_PORT, "PUT", f"/store/{order_id}", {"state": "placed"})
    return Response({}, 201)


@case.add_route("GET /orders/{order_id}")
def get_order(request):
    order_id = request.path_parameters["order_id"]
    if request.is_regressed:
        return send_request(STORE_PORT, "GET", f"/store/{order_id}").parse_json()
    return dict(request.execute_sql("SELECT state FROM orders WHERE id = %s", order_id)[0])


def configure_store(cluster):
    service_directory = cluster.directory / "service"
    command = [SYSTEM_PYTHON, "-B", str(service_directory / "case.py"), "--serve", str(STORE_PORT)]
    store = {
        "command": command,
        "mounts": [str(service_directory)],
        "port": STORE_PORT,
        "addresses": [f"127.0.0.1:{STORE_PORT}"],
    }
    case.settings.update(
        {f"egress.service.store.{key}": json.dumps(value) for key, value in store.items()}
    )


def test_case(cluster):
    cluster.start_run()
    for order_id in range(8000, 8000 if IS_CONTROL_RUN else 8300):
        cluster.send_request("earlier", "POST", "/orders", {"order_id": order_id}, session=order_id)
    for order_id in range(7100, 7110):
        cluster.send_request("write", "POST", "/orders", {"order_id": order_id}, session=order_id)
        cluster.send_request("read", "GET", f"/orders/{order_id}", session=order_id)
    outcomes = cluster.finish_run()
    gate_status = cluster.check_gate()
    return (
        "0 reads are mismatches, gate exit status 0",
        f"{outcomes['read']['mismatch']} reads are mismatches, gate exit status {gate_status}",
    )


case.run_test(test_case, configure_store)
