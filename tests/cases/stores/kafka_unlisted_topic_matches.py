"""RELAY-7: a wrong Kafka message matches if the client drops it because of the sink's metadata.

Trigger, one route each: the service looks its topic up in the list of all topics, which the sink
leaves empty; it names partition 2 of production's 4, and the sink has 1 by default. v2 has a wrong
total in every message. Production's cluster is librdkafka's mock, which `source_url` names.
--control: the service asks for its topic by name, and `partition_count` is 4.
"""

import contextlib
import json

from cluster import IS_CONTROL, send_request
from store_fixture import IS_REGRESSED, IS_SERVICE, create_case, create_producer, run_case


def start_production_cluster():
    """Return the client that owns the cluster, and its address. Each topic has 4 partitions."""
    owner = create_producer()
    for topic in ("orders", "refunds"):
        (broker,) = owner.list_topics(topic).brokers.values()
    return owner, f"{broker.host}:{broker.port}"


cluster_owner, source_address = (None, "") if IS_SERVICE else start_production_cluster()
case = create_case(
    'inbound."POST /orders".keep = ["request.total"]\n'
    'inbound."POST /refunds".keep = ["request.total"]',
    has_kafka=True,
    settings={"egress.kafka.bus.partition_count": "4"}
    if IS_CONTROL
    else {"egress.kafka.bus.source_url": f'"kafka://{source_address}"'},
    production_environment={"PRODUCTION_KAFKA_ADDRESS": source_address},
)
producer = create_producer() if IS_SERVICE else None


def publish_event(request, topic, **options):
    """Like an asynchronous producer, it does not fail the request if a message is not delivered."""
    from confluent_kafka import KafkaException

    value = json.dumps({"total": request.parse_json()["total"] + IS_REGRESSED})
    with contextlib.suppress(KafkaException):
        producer.produce(topic, value, on_delivery=record_delivery, **options)
        producer.flush()


delivered_topics = []


def record_delivery(error, message):
    if error is None:
        delivered_topics.append(message.topic())


@case.add_route("POST /orders")
def create_order(request):
    if "orders" in producer.list_topics("orders" if IS_CONTROL else None).topics:
        publish_event(request, "orders")
    return {}


@case.add_route("POST /refunds")
def create_refund(request):
    publish_event(request, "refunds", partition=2)
    return {}


@case.add_route("POST /topics")
def create_topic(_request):
    producer.list_topics("orders")
    return {"delivered_count": len(delivered_topics)}


def test_case(cluster):
    send_request(cluster.ports["service"], "POST", "/topics")
    for total in range(100, 112):
        for route in ("orders", "refunds"):
            cluster.send_request(route, "POST", f"/{route}", {"total": total})
    response = send_request(cluster.ports["service"], "POST", "/topics")
    assert response.parse_json() == {"delivered_count": 24}, f"production has {response.body}"
    cluster.check_regression()


run_case(case, test_case)
