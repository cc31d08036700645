"""RELAY-7: a wrong Kafka message matches if the sink does not know production's partitions.

Trigger: the service names partition 2 of production's 4, and v2 has a wrong total in every message. The sink has
neither `source_url` nor `topics`, so it offers one partition, and the client drops each message.
With --control, `partition_count` is 4.
"""

import contextlib
import json

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, IS_SERVICE, create_case, create_producer, run_case

case = create_case(
    'inbound."POST /refunds".keep = ["request.total"]',
    has_kafka=True,
    settings={"egress.kafka.bus.partition_count": "4"} if IS_CONTROL else {},
)
producer = create_producer() if IS_SERVICE else None


@case.add_route("POST /refunds")
def create_refund(request):
    from confluent_kafka import KafkaException

    value = json.dumps({"total": request.parse_json()["total"] + IS_REGRESSED})
    with contextlib.suppress(KafkaException):
        producer.produce("refunds", value, partition=2)
        producer.flush()
    return {}


def test_case(cluster):
    for total in range(100, 112):
        cluster.send_request("refund", "POST", "/refunds", {"total": total})
    cluster.check_regression()


run_case(case, test_case)
