"""TOKEN-7: the report lacks the cleared booleans that reach only Kafka, Redis or a stub.

Trigger: the service copies a column to Kafka, a JSON column's field to a Redis hash, a numeric flag
to a stub, and a Redis field to Kafka. It also publishes a constant `false`, and never reads
`is_halved`; the report must list neither.
--control: the policy keeps the four sources, and the report must list nothing.
"""

import json
import os
import re

from cluster import IS_CONTROL, send_request
from store_fixture import IS_SERVICE, connect_redis, create_case, create_producer, run_case
from user_cluster import exit_with_result

SOURCES = [
    "dish:{id}.value.is_glazed",
    "products.details.vegan",
    "products.is_boxed",
    "products.is_refrigerated",
]
KEPT_COLUMNS = ["id", "is_refrigerated", "is_boxed", "details.vegan"] if IS_CONTROL else ["id"]
KEPT_FIELDS = ["key.id", "value.is_glazed"] if IS_CONTROL else ["key.id"]
case = create_case(
    f'inbound."POST /shipments" = {{}}\ntable.products.keep = {KEPT_COLUMNS}\n'
    f'redis."dish:{{id}}".keep = {KEPT_FIELDS}',
    has_kafka=True,
    has_redis=True,
    settings={"egress.stub": '[{ url = "http://analytics.test/events", body = "{}" }]'},
    schema="""
CREATE TABLE products (id int PRIMARY KEY, is_refrigerated bool, is_halved bool, is_boxed int,
                       details jsonb, title text);
INSERT INTO products VALUES (1, true, true, 1, '{"vegan": true}', 'Sorbet');""",
)
producer = create_producer() if IS_SERVICE else None
cache = connect_redis()


@case.add_route("POST /shipments")
def create_shipment(request):
    [row] = request.execute_sql("SELECT * FROM products")
    message = {
        "isRefrigerated": row["is_refrigerated"],
        "glazed": cache.hget("dish:1", "is_glazed") == "true",
        "dry_run": False,
    }
    producer.produce("shipments", json.dumps(message))
    producer.flush()
    cache.hset("shipment", "vegan", str(row["details"]["vegan"]))
    if "SERVICE_VERSION" in os.environ:
        headers = {"baggage": request.headers["baggage"]}
        send_request(80, "POST", "/events", {"boxed": row["is_boxed"]}, headers, "analytics.test")
    return {}


def test_case(cluster):
    assert cluster.send_request("ship", "POST", "/shipments", {}).status == 200
    cluster.replay_traffic("v1")
    print(report := cluster.run_command("report", "--check"))
    sources = sorted(set(re.findall(r"masking makes (\S+) false", report)))
    exit_with_result([] if IS_CONTROL else SOURCES, sources)


run_case(case, test_case, lambda _cluster: cache.hset("dish:1", "is_glazed", "true"))
