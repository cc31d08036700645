"""S6: an argument of a service's `command` is stored in clear if it has common words, or up to 5 digits.

Trigger:  the command has a passphrase of common words, and a PIN.
Expected: the report shows neither.
Actual:   it shows both.
Baseline: a random key.
"""

import json
import re

from baseline_checks import check_variants, select_variants
from user_cluster import Case, HarnessError

ARGUMENTS = select_variants(
    baseline="--license=qT7vLw2ZpX9mKd4RbN8s",
    words="--license=open-order-table-item",
    digits="--license=48213",
)
case = Case(policy='[inbound."GET /health"]')
case.add_route("GET /health")(lambda request: {})


def test_case(cluster):
    config_path = cluster.directory / "shadowtee.toml"
    replacement = rf"\1, {json.dumps(list(ARGUMENTS.values()))[1:]}"
    text, command_count = re.subn(r"(\.command = .*)\]", replacement, config_path.read_text())
    if command_count != 2:
        raise HarnessError(f"shadowtee.toml has {command_count} commands")
    config_path.write_text(text)
    cluster.start_shadow_or_exit()
    cluster.send_request("health", "GET", "/health")
    cluster.replay_traffic("v1")
    report = cluster.run_command("report")
    check_variants(
        {label: {"is_shown": it in report} for label, it in ARGUMENTS.items()}, {"is_shown": False}
    )


case.run_test(test_case, starts_shadow=False)
