"""STORE-5: in a binary value that has a random ID, a wrong number matches.

Trigger, one route each: an Avro record {event_id: UUID, quantity: int} in Kafka; a pickle and
compressed JSON with a UUID and a quantity in Redis. v2 writes quantity + 1.
--control: the ID is a constant.
"""

import json
import pickle
import uuid
import zlib

from cluster import IS_CONTROL
from store_fixture import (
    IS_REGRESSED,
    IS_SERVICE,
    connect_redis,
    create_case,
    create_producer,
    run_case,
)

KINDS = ("avro", "pickle", "zlib")
case = create_case(
    "".join(f'inbound."POST /{kind}".keep = ["request.quantity"]\n' for kind in KINDS),
    has_kafka=True,
    has_redis=True,
)
producer, cache = create_producer() if IS_SERVICE else None, connect_redis()


def write_event(request, kind):
    event_id, quantity = (
        uuid.UUID(int=7) if IS_CONTROL else uuid.uuid4(),
        request.parse_json()["quantity"] + IS_REGRESSED,
    )
    if kind == "avro":
        # Confluent's prefix, a string of 36 bytes, and a zigzag integer.
        producer.produce(
            "orders", b"\0\0\0\0\7\x48" + str(event_id).encode() + bytes([2 * quantity])
        )
        producer.flush()
    elif kind == "pickle":
        cache.set("pickled", pickle.dumps({"quantity": quantity, "id": event_id}))
    else:
        cache.set(
            "compressed",
            zlib.compress(json.dumps({"id": str(event_id), "quantity": quantity}).encode()),
        )
    return {}


for route_kind in KINDS:
    case.add_route(f"POST /{route_kind}")(
        lambda request, kind=route_kind: write_event(request, kind)
    )


def test_case(cluster):
    for index in range(10):
        for kind in KINDS:
            cluster.send_request(
                kind, "POST", f"/{kind}", {"quantity": (24 if kind == "avro" else 100) + index % 4}
            )
    cluster.check_regression()


run_case(case, test_case)
