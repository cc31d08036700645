"""LEAK-18: distinct MAC addresses and `MM:SS` durations get the same token.

Trigger: one request lists 3,600 MAC addresses of one batch, `b8:27:eb:a1:00:00` to
`b8:27:eb:a1:59:59`, under the default policy.
Expected: 3,600 distinct tokens ("Values of one kind stay distinct, except cards and JWTs"), as
with `-` for `:` (--control).
Actual: a few hundred tokens fewer, depending on the key, so that two devices become one, or a
unique column fails its snapshot.
Cause: `match_number` (crates/masking/src/token/span.rs:287) takes `12:30` for a time and
`45:10` for two integers. The integers' token can be a valid time, which is then also the token
of another time. `write_integer` has cycle walking against cards and phone numbers
(crates/masking/src/token/number.rs:74), but nothing keeps a token out of a shape that spans
several words."""

import json

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

case = Case(policy='[inbound."POST /devices"]\n')


@case.add_route("POST /devices")
def register_devices(request):
    return Response({}, 201)


def test_case(cluster):
    separator = "-" if has_control_flag() else ":"
    addresses = [
        separator.join(["b8", "27", "eb", "a1", f"{high:02}", f"{low:02}"])
        for high in range(60)
        for low in range(60)
    ]
    cluster.send_request("devices", "POST", "/devices", {"addresses": addresses})
    tokens = json.loads(json.loads(cluster.export_text(1))["request"]["body"])["addresses"]
    raise Result(
        len(set(tokens)) == len(addresses), f"{len(addresses)} distinct tokens", len(set(tokens))
    )


case.run_test(test_case)
