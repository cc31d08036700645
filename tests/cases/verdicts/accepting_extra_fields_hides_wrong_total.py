"""VERDICT-20: a rule that accepts only `extra` fields also passes a wrong total.

Trigger: the candidate adds 25 fields to `customer`, and returns a wrong `total` after it. The
rule is { action = "accept", field = "*", kind = "extra" }.
Expected: `report --check` exits with 1 ("With `kind`, the rule covers only that kind").
Actual: it exits with 0, and the wrong total is in no report.
Cause: crates/diff/src/differences.rs:126-130 keeps 24 differences, renames the 25th to
`(other)` with its own kind, and discards the rest. report/src/acceptance.rs:31-36 lets the
pattern `*` match `(other)`.

--control adds 20 fields.
"""

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(
    settings={
        "replay.candidate": '"v2"',
        "compare.rule": '[{ action = "accept", route = "GET /order", field = "*", kind = "extra", reason = "New fields are compatible" }]',
    },
    policy="""
[inbound."GET /order"]
keep = ["response.total"]
""",
)


@case.add_route("GET /order")
def get_order(request):
    new_field_count = (20 if IS_CONTROL else 25) * request.is_regressed
    customer = {"active": True, **{f"option_{index}": None for index in range(new_field_count)}}
    return {"customer": customer, "total": 12500 if request.is_regressed else 1250}


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("order", "GET", "/order")
    return cluster.check_regression()


case.run_test(test_case)
