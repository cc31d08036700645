"""ENGINE-13: with several partitions, a new cache that serves another session's value is `state` if the control calls a provider.

Trigger:  v2 caches a quote in Redis under a key that lacks the customer's tier, and a rule accepts that write. Each request
          also calls a provider.
Expected: the members' quotes are mismatches.
Actual:   they are inconclusive.
Baseline: a route without the call.
"""

import time

from baseline_checks import CANDIDATE_V2, check_mismatches, declare_routes, select_labels
from store_fixture import connect_redis, create_case, run_case

LABELS = select_labels("calling")
case = create_case(
    'shared.keep = ["body.price", "body.discount"]\noutbound."POST /checks" = {}\ntable.prices.keep = ["id", "price"]'
    + declare_routes(LABELS),
    has_redis=True,
    schema="CREATE TABLE prices (id int PRIMARY KEY, price int); INSERT INTO prices VALUES (1, 299)",
    settings={
        **CANDIDATE_V2,
        "replay.sandboxes_per_shard": 2,
        "compare.rule": '[{ action = "accept", field = "cache *", reason = "A new cache" }]',
    },
)
case.add_provider_route("POST /checks")(lambda request: {})
cache = connect_redis()


@case.add_route("POST /{label}")
def get_quote(request):
    label = request.path_parameters["label"]
    if label != "baseline":
        request.call_provider("POST", "/checks")
    if request.is_regressed and (price := cache.get(f"quote_{label}")):
        return {"price": int(price)}
    price = (
        request.execute_sql("SELECT price FROM prices")[0]["price"]
        - request.parse_json()["discount"]
    )
    if request.is_regressed:
        cache.set(f"quote_{label}", price)
    return {"price": price}


def test_case(cluster):
    # The check needs the state of one second before the first quote.
    time.sleep(2)
    for index, label in enumerate(LABELS * 12):
        is_member = index >= 10 * len(LABELS)
        cluster.send_request(
            label if is_member else "unaffected", "POST", f"/{label}", {"discount": 100 * is_member}
        )
    check_mismatches(cluster, is_expected=True)


run_case(case, test_case)
