"""Requests and responses are MessagePack or Protocol Buffers, with one small integer each."""

from cluster import Case, Response

PREFIXES = {
    "msgpack": b"\x81\xa5total",
    "x-protobuf": b"\x08",
}  # the encoding of each message up to its integer
case = Case(
    policy="""
[inbound."POST /totals"]
keep = ["body.total", "body.f1"]
"""
)


@case.add_route("POST /totals")
def double_total(request):
    total = 2 * request.body[-1] + request.is_regressed
    return Response(
        request.body[:-1] + bytes([total]),
        headers={"content-type": request.headers["content-type"]},
    )


def test_case(cluster):
    for label, (subtype, prefix) in zip(("msgpack", "protobuf"), PREFIXES.items(), strict=False):
        for total in range(1, 4):
            cluster.send_request(
                label,
                "POST",
                "/totals",
                prefix + bytes([total]),
                {"content-type": f"application/{subtype}"},
            )
    cluster.check_verdicts(["msgpack", "protobuf"])


case.run_test(test_case)
