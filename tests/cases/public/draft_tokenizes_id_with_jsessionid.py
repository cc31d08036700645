"""PUBLIC-13: a draft tokenizes the whole last segment of `/items/7;jsessionid=ID`.

Trigger:  a servlet container appends `;jsessionid=` to a path that ends with an ID.
Expected: production's own version matches.
Actual:   the segment is one tokenized parameter, so both sides answer 404.
Baseline: `/cart;jsessionid=ID`, whose segment starts with a literal.
"""

import hashlib

from baseline_checks import check_outcome, select_variants
from drafted_policy import start_with_draft, write_har
from user_cluster import Case

PATHS = select_variants(baseline="/cart", identifier="/items/{}")
case = Case(policy="")
case.add_route(r"GET /(?:cart|items/\d+);jsessionid=\w+")(lambda request: {"count": 2})


def build_target(path, index):
    session_id = hashlib.sha256(b"%d" % index).hexdigest()[:32].upper()
    return f"{path.format(index)};jsessionid={session_id}"


def test_case(cluster):
    targets = [build_target(path, index) for path in PATHS.values() for index in range(1, 21)]
    write_har(cluster, [("GET", target, None) for target in targets])
    start_with_draft(cluster, "--har", "sample.har")
    for label, path in PATHS.items():
        for index in range(21, 24):
            cluster.send_request(label, "GET", build_target(path, index))
    check_outcome(cluster, "match", "v1")


case.run_test(test_case, starts_shadow=False)
