"""MUTANT-13: a Kafka producer's `acks` is not compared.

Trigger:  v2 publishes with `acks = 0`, so a broker's failure loses its messages without an error.
Expected: every request is a mismatch.
Actual:   every request matches.
Baseline: v2 also has another key.
"""

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_labels
from store_fixture import IS_REGRESSED, IS_SERVICE, create_case, create_producer, run_case

LABELS = select_labels("acks")
case = create_case(
    declare_routes(LABELS),
    has_kafka=True,
    settings={**CANDIDATE_V2, "egress.kafka.bus.topics": "{ orders = 1 }"},
)
producer = create_producer(acks=0 if IS_REGRESSED else "all") if IS_SERVICE else None


@case.add_route("POST /{label}")
def publish_order(request):
    has_other_key = IS_REGRESSED and request.path_parameters["label"] == "baseline"
    producer.produce("orders", "paid", "invoice" if has_other_key else "order")
    producer.flush()
    return {}


def test_case(cluster):
    for label in LABELS * 5:
        cluster.send_request(label, "POST", f"/{label}", {})
    check_wrong_candidate(cluster)


run_case(case, test_case)
