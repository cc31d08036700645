"""REVIEW-32 (variant of LEAK-14): a UTF-8 name that the service has read as Latin-1 is stored.

Trigger:  a client sends a Hebrew name in UTF-8 in a header. The service decodes headers as
          Latin-1, as WSGI, Node.js and servlet containers do, and returns the name in JSON. The
          policy is the default one.
Expected: the names are tokenized in the response, as they are in the request's header.
Actual:   the stored response has each byte of the names: `.encode("latin-1").decode()` gives them.
Cause:    `is_mostly_utf8` (crates/masking/src/format/charset.rs) looks only at the bytes of a
          mislabeled body. The characters U+0080 to U+00BF and U+00D7 are still separators, which
          `split_spans` (crates/masking/src/token/span.rs) never changes.
Control:  the service decodes the header as UTF-8.
"""

import json

from cluster import IS_CONTROL, Response
from masking_cluster import Case, Result

NAMES = [
    "\u05d3\u05d5\u05d3 \u05db\u05d4\u05df",
    "\u05e8\u05d7\u05d1 \u05d2\u05d3",
    "\u05e9\u05e8\u05d4 \u05d1\u05e8\u05e7",
]
case = Case(policy='[inbound."GET /profile"]\n')


@case.add_route("GET /profile")
def get_profile(request):
    name = request.headers["x-user-name"]
    return Response({"name": name.encode("latin-1").decode() if IS_CONTROL else name})


def test_case(cluster):
    for name in NAMES:
        cluster.send_request("profile", "GET", "/profile", None, {"x-user-name": name.encode()})
    captures = [json.loads(line) for line in cluster.export_text(len(NAMES)).splitlines()]
    bodies = [capture["response"]["body"] for capture in captures]
    stored_names = {json.loads(body)["name"] for body in bodies}
    stored_count = sum(
        bool({name, name.encode().decode("latin-1")} & stored_names) for name in NAMES
    )
    raise Result(
        stored_count == 0,
        f"0 of {len(NAMES)} names in `capture export`",
        f"{stored_count} of {len(NAMES)}",
    )


case.run_test(test_case)
