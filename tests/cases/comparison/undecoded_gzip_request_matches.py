"""CALLER-2: a candidate that no longer accepts compressed requests passes the gate.

Trigger: clients upload JSON with `Content-Encoding: gzip`, and v2 has lost the middleware that
decompresses it. With --control, clients do not compress, so v2 is correct.
With --strict, v2 is correct and always decompresses, since every client compresses: it is then blamed.
Expected: every request is a mismatch, since the real v2 answers each with 500.
Actual: every request matches, and the gate passes.
Cause: masking removes the content coding (masking/src/format/coding.rs), and the worker sends the
request without it.
"""

import gzip
import json
import os
import sys

from candidate_oracle import check_candidate
from cluster import IS_CONTROL
from user_cluster import Case

case = Case(
    'inbound."POST /events".keep = ["body.count"]',
    settings={"replay.candidate": '"v2"'},
    environment={"IS_STRICT": str(int("--strict" in sys.argv))},
)


@case.add_route("POST /events")
def create_events(request):
    is_compressed = request.headers.get("content-encoding") == "gzip"
    if request.is_regressed:
        is_compressed = os.environ["IS_STRICT"] == "1"
    return json.loads(gzip.decompress(request.body) if is_compressed else request.body)


def build_request(index):
    body, headers = json.dumps({"count": index}).encode(), {"content-type": "application/json"}
    if IS_CONTROL:
        return body, headers
    return gzip.compress(body), {**headers, "content-encoding": "gzip"}


case.run_test(lambda cluster: check_candidate(cluster, {"events": build_request}))
