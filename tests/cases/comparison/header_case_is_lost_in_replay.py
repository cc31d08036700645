"""CALLER-4: replay lowers the case of header names, which hides a regression.

Trigger: the provider answers with `X-Total-Count`. v2 copies the headers of `requests` to a `dict`, and
looks up `x-total-count`, which the real answer lacks. With --correct, v2 looks up `X-Total-Count`, which is
correct, and is blamed. With --control, the provider's header is in lower case, so v2 is correct.
Expected: every request is a mismatch, since the real v2 answers with a count of 0.
Actual: every request matches, and the gate passes.
Cause: the built-in proxy preserves the case for production, but captures have names in lower case
(capture/src/headers.rs), and so does `convert_fields` (interceptor/src/server/response.rs).
"""

import os
import sys

import store_fixture
from candidate_oracle import check_candidate
from cluster import IS_CONTROL

case = store_fixture.create_case(
    'inbound."POST /search".keep = ["body.count"]\n'
    'outbound."GET 127.0.0.1/items".keep = ["header.x-total-count"]',
    settings={"replay.candidate": '"v2"'},
    environment={"HEADER_NAME": "X-Total-Count" if "--correct" in sys.argv else "x-total-count"},
)


@case.add_provider_route("GET /items")
def list_items(request):
    name = b"x-total-count" if IS_CONTROL else b"X-Total-Count"
    request.handler.wfile.write(b"HTTP/1.1 200 OK\r\n%s: 7\r\nContent-Length: 0\r\n\r\n" % name)


@case.add_route("POST /search")
def search_items(request):
    import requests

    headers = requests.get(
        f"http://127.0.0.1:{os.environ['RECORDER_PORT']}/items",
        headers={"baggage": request.headers.get("baggage", "")},
    ).headers
    headers = dict(headers) if request.is_regressed else headers
    return {"count": int(headers.get(os.environ["HEADER_NAME"], 0))}


case.run_test(lambda cluster: check_candidate(cluster, {"search": lambda index: ({}, None)}))
