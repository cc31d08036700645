"""PAGES-5: a Connect call over `GET` does not replay if its message is compressed in the URL.

Trigger:  the query has `compression=gzip`. The candidate is unchanged.
Expected: the request matches.
Actual:   its message is tokenized as text, so neither side can decode it.
Baseline: the same message without compression.
"""

import base64
import gzip
import json
from urllib.parse import urlencode

from baseline_checks import check_outcome, select_variants
from user_cluster import Case, HarnessError

MESSAGE = json.dumps({"quantity": 3})
COMPRESSED_MESSAGE = base64.urlsafe_b64encode(gzip.compress(MESSAGE.encode(), mtime=0)).decode()
PARAMETERS = select_variants(
    baseline={"message": MESSAGE},
    compressed={"base64": 1, "compression": "gzip", "message": COMPRESSED_MESSAGE},
)
case = Case(
    '[inbound."GET /shop.Shop/Quote"]\nkeep = ["query.connect", "query.encoding", "query.base64", '
    '"query.compression", "query.message.quantity", "response.quantity"]'
)


@case.add_route("GET /shop.Shop/Quote")
def get_quote(request):
    message = request.query["message"]
    is_compressed = "compression" in request.query
    return json.loads(
        gzip.decompress(base64.urlsafe_b64decode(message)) if is_compressed else message
    )


def test_case(cluster):
    for label, parameters in PARAMETERS.items():
        query = urlencode({"connect": "v1", "encoding": "json", **parameters})
        if cluster.send_request(label, "GET", f"/shop.Shop/Quote?{query}").status != 200:
            raise HarnessError(f"production has refused {query}")
    check_outcome(cluster, "match", "v1")


case.run_test(test_case)
