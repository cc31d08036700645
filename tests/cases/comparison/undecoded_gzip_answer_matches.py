"""CALLER-1: a candidate that cannot decompress a provider's answer passes the gate.

Trigger: the provider compresses its answer for a client that sends `Accept-Encoding: gzip`. v2 changes
`response.json()` to `json.load(response.raw)`, which `requests` does not decompress. With --control, the
provider never compresses, so v2 is correct.
Expected: every request is a mismatch, since the real v2 answers each with 500.
Actual: every request matches, and the gate passes.
Cause: masking removes the content coding (masking/src/format/coding.rs), and the interceptor
(interceptor/src/server/response.rs) never applies it again.
"""

import gzip
import json
import os

import store_fixture
from candidate_oracle import check_candidate
from cluster import IS_CONTROL, Response

case = store_fixture.create_case(
    'inbound."POST /quote".keep = ["body.price"]\n'
    'outbound."GET 127.0.0.1/prices".keep = ["body.price"]',
    settings={"replay.candidate": '"v2"'},
)


@case.add_provider_route("GET /prices")
def get_prices(request):
    if IS_CONTROL or "gzip" not in request.headers.get("accept-encoding", ""):
        return {"price": 5}
    headers = {"content-type": "application/json", "content-encoding": "gzip"}
    return Response(gzip.compress(b'{"price": 5}'), headers=headers)


@case.add_route("POST /quote")
def create_quote(request):
    import requests

    response = requests.get(
        f"http://127.0.0.1:{os.environ['RECORDER_PORT']}/prices",
        headers={"baggage": request.headers.get("baggage", "")},
        stream=True,
    )
    return json.load(response.raw) if request.is_regressed else response.json()


case.run_test(lambda cluster: check_candidate(cluster, {"quote": lambda index: ({}, None)}))
