"""TIMELINE-1: a regression that needs a short-lived cache matches after an exact window.

Trigger:  v2 caches a quote for 3 s under a key that lacks the customer. Two customers ask in turn, as their route's first
          requests, whose windows are exact.
Expected: the second request is no match.
Actual:   it matches.
Baseline: ten other requests of the route precede them.
"""

import time

from baseline_checks import CANDIDATE_V2, check_no_match, declare_routes, select_variants
from user_cluster import Case

EARLIER_REQUEST_COUNTS = select_variants(baseline=10, first_requests=0)
case = Case(
    'shared.keep = ["body.product_id", "body.customer_id"]'
    + declare_routes(EARLIER_REQUEST_COUNTS),
    {**CANDIDATE_V2, "replay.call_window": '"5s"'},
)
cached_quotes = {}


@case.add_route("POST /{label}")
def get_quote(request):
    quote = request.parse_json()
    key = (request.path_parameters["label"], quote["product_id"])
    expiry_time, cached_quote = cached_quotes.get(key, (0, None))
    if request.is_regressed and time.monotonic() < expiry_time:
        return cached_quote
    cached_quotes[key] = (time.monotonic() + 3, quote)
    return quote


def test_case(cluster):
    for label, earlier_count in EARLIER_REQUEST_COUNTS.items():
        for product_id in range(earlier_count + 1):
            cluster.send_request(
                "unaffected", "POST", f"/{label}", {"product_id": product_id, "customer_id": 7100}
            )
        cluster.send_request(
            label, "POST", f"/{label}", {"product_id": earlier_count, "customer_id": 7101}
        )
    check_no_match(cluster)


case.run_test(test_case)
