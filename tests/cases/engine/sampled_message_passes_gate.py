"""MUTANT-12, for Kafka: a candidate that never or always publishes a message which production publishes at random passes the gate.

See inverted_sampling_passes_gate.py. With --control, the order's ID decides in place of a draw.
"""

import json
import random

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, create_case, create_producer, run_case
from user_cluster import exit_with_result

NAMES, SHARE = ["never", "always", "inverted"], 0.25
case = create_case(
    "".join(f'inbound."POST /{it}".keep = ["body.id"]\n' for it in NAMES),
    has_kafka=True,
    settings={"replay.candidate": '"v2"'},
)
producer = create_producer() if IS_SERVICE else None


@case.add_route("POST /{name}")
def create_order(request):
    name, identifier = request.path_parameters["name"], request.parse_json()["id"]
    is_sampled = identifier % 4 == 0 if IS_CONTROL else random.random() < SHARE
    if request.is_regressed:
        is_sampled = {"never": False, "always": True, "inverted": not is_sampled}[name]
    if is_sampled:
        producer.produce(f"reviews.{name}", json.dumps({"id": identifier}))
        producer.flush()
    return {}


def test_case(cluster):
    for name in NAMES:
        for identifier in range(7000, 7100):
            cluster.send_request(name, "POST", f"/{name}", {"id": identifier})
    cluster.replay_traffic("v2")
    reasons = json.loads(cluster.run_command("report", "--check", "--json"))["gate"]["reasons"]
    print(*reasons, sep="\n")
    exit_with_result(
        NAMES, [name for name in NAMES if any(f"POST /{name}:" in it for it in reasons)]
    )


run_case(case, test_case)
