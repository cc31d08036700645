"""PUBLIC-9: a typed field keeps a name of two common words in lower case.

Trigger:  the draft keeps `zone` as a `label`, and a user enters `bill long`.
Expected: the name is tokenized.
Actual:   it is stored in clear.
Baseline: the name has capitals.
"""

from baseline_checks import check_stored_values, select_variants
from drafted_policy import start_with_draft, write_har
from stored_values import finish_run
from user_cluster import Case

NAMES = select_variants(baseline="Mark Long", lowercase="bill long")
case = Case(policy="")
case.add_route("POST /quotes")(lambda request: {"fee_cents": 199})


def test_case(cluster):
    write_har(cluster, [("POST", "/quotes", {"zone": zone}) for zone in ["north", "south"] * 10])
    start_with_draft(cluster, "--har", "sample.har")
    for label, name in NAMES.items():
        cluster.send_request(label, "POST", "/quotes", {"zone": name})
    finish_run(cluster)
    check_stored_values(cluster, NAMES)


case.run_test(test_case, starts_shadow=False)
