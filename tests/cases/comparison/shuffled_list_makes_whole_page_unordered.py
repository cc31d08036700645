"""USER-24: one shuffled list makes a whole HTML page unordered, so values that change places
anywhere in it match.

Trigger: a receipt page has a list of suggestions in random order. The candidate swaps the tip
and the total, in another part of the page. The control always has production's tip and total.
Expected: every request is a mismatch, and `report --check` exits with 1.
Actual: every request is a match, and `report --check` exits with 0.
Cause: `parse_html` (crates/diff/src/body/mod.rs:96-116) makes the page one flat array, and
`record_variation` (crates/diff/src/profile/mod.rs:145-152) marks that array as unordered once
two executions of the control differ in order.
--control: the suggestions are not shuffled.
"""

import random

from cluster import IS_CONTROL, Response
from user_cluster import Case

DISHES = ["tea", "jam", "egg", "fig", "ham"]
case = Case(
    policy="""
[inbound."GET /receipt"]
keep = ["response"]
"""
)


@case.add_route("GET /receipt")
def get_receipt(request):
    suggestions = "".join(
        f"<li>{dish}</li>"
        for dish in (DISHES if IS_CONTROL else random.sample(DISHES, len(DISHES)))
    )
    tip, total = ("90.00", "5.00") if request.is_regressed else ("5.00", "90.00")
    page = (
        f"<ul>{suggestions}</ul><dl><dt>Tip</dt><dd>{tip}</dd><dt>Total</dt><dd>{total}</dd></dl>"
    )
    return Response(page, headers={"content-type": "text/html"})


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("receipt", "GET", "/receipt")
    cluster.check_regression()


case.run_test(test_case)
