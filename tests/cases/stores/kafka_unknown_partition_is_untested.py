"""RELAY-7: a run whose Kafka sink knows no topic of production says that a client may have dropped messages.

Trigger: the service names partition 2 of production's 4, and v2 has a wrong total in every message. The sink has
neither `source_url` nor `topics`, so it offers one partition, and the client drops each message.
Expected: the report lists the sink as untested. With --control, `topics` has the partitions, and each request is a mismatch.
"""

import contextlib
import json

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, IS_SERVICE, create_case, create_producer, run_case
from user_cluster import exit_with_result

case = create_case(
    'inbound."POST /refunds".keep = ["request.total"]',
    has_kafka=True,
    settings={"egress.kafka.bus.topics.refunds": "4"} if IS_CONTROL else {},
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
    if IS_CONTROL:
        cluster.check_regression()
    cluster.replay_traffic("v2")
    report = json.loads(cluster.run_command("report", "--json"))
    gaps = [sentence for sentence in report["untested"] if "Kafka sink bus" in sentence]
    exit_with_result({"gap_count": 1}, {"gap_count": len(gaps)})


run_case(case, test_case)
