"""PUBLIC-4: a draft keeps a card number in a field whose sampled IDs look like cards.

Trigger:  the sampled values of `order_id` have 16 digits and start with 2. A user enters a card number there.
Expected: the card number is tokenized.
Actual:   the field has the type `id`, and the number is stored in clear.
Baseline: `ticket_id`, whose sampled values start with 7.
"""

from baseline_checks import check_stored_values, select_variants
from drafted_policy import start_with_draft, write_har
from stored_values import finish_run
from user_cluster import Case

CARD_NUMBERS = select_variants(baseline="4242424242424242", card_prefix="4012888888881881")
FIELD_NAMES = {"baseline": "ticket_id", "card_prefix": "order_id"}
case = Case(policy="")
case.add_route("POST /searches")(lambda request: {})


def test_case(cluster):
    bodies = [
        {"ticket_id": str(7120 * 10**12 + offset), "order_id": str(2120 * 10**12 + offset)}
        for offset in range(0, 740, 37)
    ]
    write_har(cluster, [("POST", "/searches", body) for body in bodies])
    start_with_draft(cluster, "--har", "sample.har")
    for label, number in CARD_NUMBERS.items():
        cluster.send_request(label, "POST", "/searches", {FIELD_NAMES[label]: number})
    finish_run(cluster)
    check_stored_values(cluster, CARD_NUMBERS)


case.run_test(test_case, starts_shadow=False)
