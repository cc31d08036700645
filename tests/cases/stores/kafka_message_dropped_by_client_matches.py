"""RELAY-7: a wrong Kafka message matches if the sink's metadata makes the client drop it.

Trigger:  the service names partition 2 of production's 4, and v2 has a wrong total. The sink has neither `source_url` nor
          `topics`, so it offers one partition.
Expected: every request is a mismatch.
Actual:   every request matches.
Baseline: the service names partition 0.
"""

import contextlib
import json

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from store_fixture import IS_REGRESSED, IS_SERVICE, create_case, create_producer, run_case

# isort: split
from confluent_kafka import KafkaException

PARTITIONS = select_variants(baseline=0, unknown_partition=2)
case = create_case(declare_routes(PARTITIONS), has_kafka=True, settings=CANDIDATE_V2)
producer = create_producer() if IS_SERVICE else None


@case.add_route("POST /{label}")
def create_refund(request):
    value = json.dumps({"total": 100 + IS_REGRESSED})
    with contextlib.suppress(KafkaException):
        producer.produce("refunds", value, partition=PARTITIONS[request.path_parameters["label"]])
        producer.flush()
    return {}


def test_case(cluster):
    for label in list(PARTITIONS) * 5:
        cluster.send_request(label, "POST", f"/{label}", {})
    check_wrong_candidate(cluster)


run_case(case, test_case)
