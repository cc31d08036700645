"""LEAK-14: a name in UTF-8 is stored in clear if its body is labeled ISO-8859-1.

Trigger: a JSON body in UTF-8 has `Content-Type: application/json; charset=ISO-8859-1`, as a
server or client with that default charset sends it. JSON parsers ignore the label (RFC 8259),
so production works. The policy is the default one. The names are Hebrew.
Expected: the names are tokenized, as they are with `charset=utf-8` (--control).
Actual: `capture export` has the three names unchanged.
Cause: `find_encoding` (crates/masking/src/format/body.rs:134) trusts the label, so the bytes
are read as Windows-1252. Most UTF-8 continuation bytes are then punctuation, which
`split_spans` (crates/masking/src/token/span.rs:136) never changes, and so is Hebrew's lead
byte. In Cyrillic, Greek, Arabic and Chinese names the lead bytes change, and 70 to 90% of the
continuation bytes stay."""

import base64
import json

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

NAMES = [
    "\u05d3\u05d5\u05d3 \u05db\u05d4\u05df",
    "\u05e8\u05d7\u05d1 \u05d2\u05d3",
    "\u05e9\u05e8\u05d4 \u05d1\u05e8\u05e7",
]
case = Case(policy='[inbound."POST /customers"]\n')


@case.add_route("POST /customers")
def create_customer(request):
    return Response({}, 201)


def test_case(cluster):
    charset = "utf-8" if has_control_flag() else "ISO-8859-1"
    body = json.dumps({"names": NAMES}, ensure_ascii=False).encode()
    cluster.send_request(
        "customer",
        "POST",
        "/customers",
        body,
        {"content-type": f"application/json; charset={charset}"},
    )
    stored_body = json.loads(cluster.export_text(1))["request"]["body"]
    stored_bytes = (
        stored_body.encode()
        if isinstance(stored_body, str)
        else base64.b64decode(stored_body["base64"])
    )
    stored_count = sum(name.encode() in stored_bytes for name in NAMES)
    raise Result(
        stored_count == 0,
        f"0 of {len(NAMES)} names in `capture export`",
        f"{stored_count} of {len(NAMES)}",
    )


case.run_test(test_case)
