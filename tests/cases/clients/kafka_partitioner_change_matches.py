"""CALLER-13: a changed Kafka partitioner passes the gate if the keys are generated.

Trigger: each request creates an order with a UUID, and publishes it under that key. Its session then publishes the payment. v2 has librdkafka's default
partitioner (CRC-32) instead of `murmur2_random`, which the topic's Java producers use, so five keys in six change their partition.
With --control, the client supplies the UUID.
Expected: the gate fails, since docs/kafka.md lists a key in another partition as a difference.
Actual: every request matches, and the gate passes.
Cause: `compare_writes` (diff/src/channel/writes.rs) compares partitions only for equal key bytes, and each side keeps its own UUID.
"""

import collections
import functools
import uuid

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, create_case, create_producer, run_case
from user_cluster import exit_with_result

SESSION_COUNT = 12
case = create_case(
    has_kafka=True,
    policy='shared.keep = ["body.id", "path.order_id"]\n'
    'inbound."POST /orders" = {}\ninbound."POST /orders/{order_id}/payments" = {}',
    settings={"egress.kafka.bus.topics": "{ orders = 6 }", "replay.candidate": '"v2"'},
)


@functools.cache
def get_producer():
    return create_producer(partitioner="consistent_random" if IS_REGRESSED else "murmur2_random")


def publish_event(order_id, state):
    get_producer().produce("orders", f'{{"state": "{state}"}}', order_id)
    get_producer().flush()
    return {"id": order_id}


@case.add_route("POST /orders")
def create_order(request):
    return publish_event(request.parse_json().get("id") or str(uuid.uuid4()), "created")


@case.add_route("POST /orders/{order_id}/payments")
def pay_order(request):
    return publish_event(request.path_parameters["order_id"], "paid")


def test_case(cluster):
    for index in range(SESSION_COUNT):
        body, session = {"id": str(uuid.uuid4())} if IS_CONTROL else {}, f"user{index}"
        order = cluster.send_request(
            "create", "POST", "/orders", body, session=session
        ).parse_json()
        cluster.send_request("pay", "POST", f"/orders/{order['id']}/payments", session=session)
    print(dict(sum(cluster.replay_traffic("v2").values(), collections.Counter())))
    exit_with_result({"gate": 1}, {"gate": cluster.run_gate()})


run_case(case, test_case)
