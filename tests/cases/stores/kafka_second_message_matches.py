"""RELAY-5: a wrong Kafka message matches if its request has already published another one.

Trigger: one producer with `linger.ms = 500`. A request flushes its first message, and leaves its
second, which has a wrong total in v2, to the timer.
--control: the request does not flush, so both messages wait for the timer.
"""

import json
import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, IS_SERVICE, create_case, create_producer, run_case

case = create_case(
    'inbound."POST /orders".keep = ["request.total", "request.order_id"]', has_kafka=True
)
producer = create_producer(linger_ms=500) if IS_SERVICE else None


@case.add_route("POST /orders")
def publish_events(request):
    order = request.parse_json()
    producer.produce("orders", json.dumps(order))
    if not IS_CONTROL:
        producer.flush()
    producer.produce("billing", json.dumps({**order, "total": order["total"] + IS_REGRESSED}))
    return {}


def test_case(cluster):
    for index in range(12):
        order = {"total": 100 + 7 * index, "order_id": 71000 + index}
        cluster.send_request("order", "POST", "/orders", order)
        time.sleep(0.3)
    cluster.check_regression()


run_case(case, test_case)
