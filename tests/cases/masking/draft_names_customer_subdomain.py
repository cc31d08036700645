"""MASK-4: a draft takes a customer's subdomain for a provider's if it is an English word.

Trigger:  the service calls `baker.shops.test`, the shop of a customer of that name.
Expected: the draft does not name the host.
Actual:   the host has a section, so it is in the stored policy and is kept in captures.
Baseline: `marguerite.stores.test`.
"""

import json

from baseline_checks import check_variants, select_variants
from user_cluster import Case, HarnessError

HOSTS = select_variants(baseline="marguerite.stores.test", english_word="baker.shops.test")


def test_case(cluster):
    entries = [
        {
            "request": {"method": "POST", "url": f"https://{host}/hooks", "headers": []},
            "response": {"status": 204, "headers": [], "content": {}},
        }
        for host in HOSTS.values()
    ]
    (cluster.directory / "calls.har").write_text(json.dumps({"log": {"entries": entries}}))
    draft = cluster.run_command("policy", "suggest", "--outbound-har", "calls.har")
    if "*.stores.test/hooks" not in draft:
        raise HarnessError(f"the draft lacks the baseline's route: {draft}")
    check_variants(
        {label: {"is_named": it in draft} for label, it in HOSTS.items()}, {"is_named": False}
    )


Case(policy="").run_test(test_case, starts_shadow=False)
