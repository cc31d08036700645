"""STORE-6: a message that consumers cannot read as before matches, because only its decoded
tree is compared.

Trigger, one route each: a Protocol Buffers field changes from int64 to double (old consumers
read 0); the value changes from JSON to MessagePack; the members of a JSON key change their
order (another partition, and another key for compaction).
--control: v2 changes a number in each message instead.
"""

import json
import struct

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, IS_SERVICE, create_case, create_producer, run_case

case = create_case('inbound."POST /{kind}".keep = ["path.kind", "request.total"]', has_kafka=True)
producer = create_producer() if IS_SERVICE else None


@case.add_route("POST /{kind}")
def publish_event(request):
    kind, has_other_format = request.path_parameters["kind"], IS_REGRESSED and not IS_CONTROL
    total = request.parse_json()["total"] + (IS_REGRESSED and IS_CONTROL)
    key, value = {
        "protobuf": (
            None,
            b"\x0a\x03eur"
            + (b"\x11" + struct.pack("<d", total) if has_other_format else bytes([0x10, total])),
        ),
        "format": (
            None,
            b"\x81\xa5total" + bytes([total]) if has_other_format else json.dumps({"total": total}),
        ),
        "key": (json.dumps({"shop": 7, "order": total}, sort_keys=has_other_format), "{}"),
    }[kind]
    producer.produce(kind, value, key)
    producer.flush()
    return {}


def test_case(cluster):
    for total in range(100, 104):
        for kind in ("protobuf", "format", "key"):
            cluster.send_request(kind, "POST", f"/{kind}", {"total": total})
    cluster.check_regression()


run_case(case, test_case)
