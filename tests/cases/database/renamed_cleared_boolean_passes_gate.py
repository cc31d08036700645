"""GROUP-2: a cleared boolean passes the gate if it reaches Redis under another name.

Trigger:  the service copies `is_refrigerated`, which no rule names, to a Redis key as `cold` or
          `dry`. v2 always writes `dry`. Both versions read `is_halved` and ignore it.
Expected: the gate passes for v1. For v2 it fails, and names only `is_refrigerated`.
Cause:    the source of a false value was found only by its name.
Control:  the policy keeps the column, so v2 has mismatches.
"""

import re

from cluster import IS_CONTROL, Cluster, Request
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case
from user_cluster import exit_with_result

KEPT_COLUMNS = ["id", "is_refrigerated"] if IS_CONTROL else ["id"]
case = create_case(
    f'inbound."POST /shipments/{{id}}".keep = ["path.id"]\ntable.products.keep = {KEPT_COLUMNS}\n'
    'redis."shipment:{id}".keep = ["key.id", "value"]',
    has_redis=True,
    schema="CREATE TABLE products (id int PRIMARY KEY, is_refrigerated bool, is_halved bool);"
    "INSERT INTO products SELECT generate_series(100, 120), true, true;",
)


@case.add_route("POST /shipments/{id}")
def create_shipment(request: Request) -> dict[str, object]:
    product_id = request.path_parameters["id"]
    [row] = request.execute_sql("SELECT * FROM products WHERE id = %s", product_id)
    is_cold = row["is_refrigerated"] and not IS_REGRESSED
    connect_redis().set(f"shipment:{product_id}", "cold" if is_cold else "dry")
    return {}


def test_case(cluster: Cluster) -> None:
    for product_id in range(100, 112):
        assert cluster.send_request("ship", "POST", f"/shipments/{product_id}", {}).status == 200
    cluster.replay_traffic("v1")
    exit_statuses = [cluster.run_gate()]
    cluster.replay_traffic("v2")
    exit_statuses.append(cluster.run_gate())
    sources = set(
        re.findall(r"masking makes (\S+) false", cluster.run_command("report", "--check"))
    )
    expected_sources = [] if IS_CONTROL else ["products.is_refrigerated"]
    exit_with_result(([0, 1], expected_sources), (exit_statuses, sorted(sources)))


run_case(case, test_case)
