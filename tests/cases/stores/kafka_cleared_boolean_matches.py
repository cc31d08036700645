"""TOKEN-7: a candidate that always publishes `false` for a cleared boolean passes the gate.

Trigger: the service copies a boolean column, which no rule names, to a Kafka message and a Redis key.
v2 always writes false.
--control: the column is named `is_active`.
"""

import json

from cluster import IS_CONTROL
from store_fixture import (
    IS_REGRESSED,
    IS_SERVICE,
    connect_redis,
    create_case,
    create_producer,
    run_case,
)
from user_cluster import exit_with_result

FIELD = "is_active" if IS_CONTROL else "is_refrigerated"
case = create_case(
    'inbound."POST /shipments/{id}".keep = ["path.id"]\ntable.products.keep = ["id"]\n'
    'redis."shipment:{id}".keep = ["key.id"]',
    has_kafka=True,
    has_redis=True,
    schema=f"CREATE TABLE products (id int PRIMARY KEY, {FIELD} bool);"
    "INSERT INTO products SELECT generate_series(100, 120), true;",
)
producer = create_producer() if IS_SERVICE else None


@case.add_route("POST /shipments/{id}")
def create_shipment(request):
    product_id = request.path_parameters["id"]
    [row] = request.execute_sql("SELECT * FROM products WHERE id = %s", product_id)
    message = json.dumps({"id": row["id"], FIELD: row[FIELD] and not IS_REGRESSED})
    connect_redis().set(f"shipment:{product_id}", message)
    producer.produce("shipments", message)
    producer.flush()
    return {}


def test_case(cluster):
    for product_id in range(100, 112):
        assert cluster.send_request("ship", "POST", f"/shipments/{product_id}", {}).status == 200
    cluster.replay_traffic("v2")
    exit_with_result({"gate_exit_status": 1}, {"gate_exit_status": cluster.run_gate()})


run_case(case, test_case)
