"""MUTANT-13: a Kafka message in the wrong partition, or with a wrong timestamp, matches.

Trigger: the topic has 4 partitions. On `/hash`, v2 has lost `partitioner = murmur2_random`, so most keys move to another
partition, and lose their order and their joins with other producers' topics. On `/partition`, v2 sends everything to partition 0.
On `/timestamp`, it gives seconds in place of milliseconds, so the message dates from 1970 and retention deletes it.
With --control, v2 has another key.
Expected: the gate fails.
Actual: every request matches, and the gate passes.
Cause: `build_write` (replay/src/instance/messages.rs) uses the partition only for the order, also for a keyed message of a topic with
known partitions, and has no timestamp.
"""

import time

from cluster import IS_CONTROL
from store_fixture import IS_SERVICE, create_case, create_producer, run_case

NAMES = ["hash", "partition", "timestamp"]
# murmur2 gives their keys neither partition 0 nor the partition that CRC-32 does.
IDENTIFIERS = [7002, 7003, 7005, 7008, 7009, 7011, 7013, 7016, 7018, 7019, 7020, 7022]
case = create_case(
    "".join(f'inbound."POST /{it}".keep = ["body.id"]\n' for it in NAMES),
    has_kafka=True,
    settings={"egress.kafka.bus.topics": "{ orders = 4 }"},
)
producers = [create_producer(partitioner="murmur2_random"), create_producer()] if IS_SERVICE else []


@case.add_route("POST /{name}")
def publish_order(request):
    change = request.is_regressed and ("key" if IS_CONTROL else request.path_parameters["name"])
    key = f"{'orders' if change == 'key' else 'order'}-{request.parse_json()['id']}"
    options = {"partition": 0} if change == "partition" else {}
    timestamp = int(time.time() * (1 if change == "timestamp" else 1000))
    producer = producers[change == "hash"]
    producer.produce("orders", "paid", key, timestamp=timestamp, **options)
    producer.flush()
    return {}


def test_case(cluster):
    for name in NAMES:
        for identifier in IDENTIFIERS:
            cluster.send_request(name, "POST", f"/{name}", {"id": identifier})
    cluster.check_regression()


run_case(case, test_case)
