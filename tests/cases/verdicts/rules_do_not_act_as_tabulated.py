"""VERDICT-25: `unordered` with `ignore`, and `generated` on a boolean, still give mismatches.

Trigger:
  ranking  The candidate returns the same items in another order. The array is `unordered`, and
  each item's `position` has an `ignore` rule.
  cached   A boolean differs, and has a `generated` rule ("Only type and presence are
  compared").
Expected: match.
Actual: every request is a mismatch, the first in `body.items[].sku`, although both sides have
the same SKUs. The report lists the `ignore` and `generated` rules as unused.
Causes: crates/diff/src/walk.rs:133-138 pairs elements by a distance that counts ignored fields,
so it pairs them by position. pair.rs:167-190 consults `generated` only for numbers and strings.

--control has no `position`, and `cached` is a number.
"""

from cluster import IS_CONTROL
from verdict_cluster import Case

RULES = [
    '{ action = "unordered", field = "body.items" }',
    '{ action = "ignore", field = "body.items[].position" }',
    '{ action = "generated", field = "body.cached" }',
]
case = Case(
    settings={"replay.candidate": '"v2"', "compare.rule": f"[{', '.join(RULES)}]"},
    policy="""
[inbound."GET /ranking"]
keep = ["response.items[].sku", "response.items[].position"]
[inbound."GET /cached"]
keep = ["response.cached"]
""",
)


@case.add_route("GET /ranking")
def list_items(request):
    skus = sorted(["pizza", "salad", "sushi", "tacos"], reverse=request.is_regressed)
    return {
        "items": [
            {"sku": sku, "position": 0 if IS_CONTROL else index} for index, sku in enumerate(skus)
        ]
    }


@case.add_route("GET /cached")
def get_cache_state(request):
    return {"cached": int(request.is_regressed) if IS_CONTROL else request.is_regressed}


def test_case(cluster):
    for _ in range(10):
        for name in ("ranking", "cached"):
            cluster.send_request(name, "GET", f"/{name}")
    return cluster.check_unchanged("v2")


case.run_test(test_case)
