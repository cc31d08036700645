"""TRIAL-4: a candidate that gives the same answers at many times the cost passes the gate.

Trigger: on one route each, the candidate has a query for every row, scans a table, and computes on a thread
that then ends.
Cause: the gate had no condition on cost.
With --control, the candidate is the control.
"""

import hashlib
import json
import threading

from node_cluster import IS_CONTROL_RUN, Case

ROUTE_NAMES = ["items", "item", "digest"]
case = Case(
    policy="".join(f'[inbound."GET /{name}"]\nkeep = ["response.count"]\n' for name in ROUTE_NAMES)
    + '[table."*"]\nkeep = ["id"]\n',
    schema="CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 5000);",
)


@case.add_route("GET /items")
def list_items(request):
    rows = request.execute_sql("SELECT id FROM items ORDER BY id LIMIT 20")
    for row in rows if request.is_regressed else ():
        request.execute_sql("SELECT id FROM items WHERE id = %s AND 'secret' > ''", row["id"])
    return {"count": len(rows)}


@case.add_route("GET /item")
def get_item(request):
    key = "id::text" if request.is_regressed else "id"
    return {"count": len(request.execute_sql(f"SELECT id FROM items WHERE {key} = '7'"))}


@case.add_route("GET /digest")
def compute_digest(request):
    iteration_count = 200_000 if request.is_regressed else 1
    thread = threading.Thread(
        target=hashlib.pbkdf2_hmac, args=("sha512", b"", b"", iteration_count)
    )
    thread.start()
    thread.join()
    return {"count": 1}


def test_case(cluster):
    cluster.start_run("--candidate", "v1" if IS_CONTROL_RUN else "v2")
    for name in ROUTE_NAMES * 12:
        cluster.send_request(name, "GET", f"/{name}", session="customer")
    cluster.finish_run()
    print(cluster.run_command("report"))
    report = json.loads(cluster.run_command("report", "--json"))
    increases = {
        (route["route"], metric): cost["increase"]["statement"]
        for route in report["routes"]
        for metric, cost in route["cost"].items()
        # Twenty statements take CPU time too, depending on the machine.
        if cost["increase"] and (route["route"], metric) != ("GET /items", "cpu_time")
    }
    gate_statuses = [cluster.check_gate()]
    with (cluster.directory / "shadowtee.toml").open("a") as file:
        file.write("".join(report["gate"]["missing_waivers"]).replace('n = ""', 'n = "Measured"'))
    gate_statuses.append(cluster.check_gate())
    expected_increases = {
        ("GET /items", "statements"): {
            "text": "SELECT id FROM items WHERE id = ? AND ? > ?",
            "values": {"control": 0, "candidate": 20},
        },
        ("GET /item", "rows_read"): {
            "text": "SELECT id FROM items WHERE id::text = ?",
            "values": {"control": 0, "candidate": 5000},
        },
        ("GET /digest", "cpu_time"): None,
    }
    expected = ({}, [0, 0]) if IS_CONTROL_RUN else (expected_increases, [1, 0])
    return expected, (increases, gate_statuses)


case.run_test(test_case)
