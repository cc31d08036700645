"""PUBLIC-12: a verdict shows a secret from a mount, and a short value of `environment`.

Trigger:  the control sends a secret in a call's query, and the candidate omits the call. The secret is in a
          mounted file, or has 7 characters and a variable whose name suggests no secret.
Expected: no verdict has the secret.
Actual:   the verdict has the control's whole call.
Baseline: a value of `environment` with 20 characters.
"""

import os

from baseline_checks import (
    CANDIDATE_V2,
    check_stored_values,
    declare_routes,
    replay_variants,
    select_variants,
)
from user_cluster import Case, HarnessError

ENVIRONMENT = {"MAPS_ACCOUNT": "qT7vLw2ZpX9mKd4RbN8s", "MAPS_LICENSE": "kV8q2Lm"}
SECRETS = select_variants(
    baseline=os.environ.get("MAPS_ACCOUNT", ENVIRONMENT["MAPS_ACCOUNT"]),
    short=os.environ.get("MAPS_LICENSE", ENVIRONMENT["MAPS_LICENSE"]),
    # This script is the mounted file.
    mounted="Zr5nHc8WyB3tGf6JxP2d",
)
case = Case(declare_routes(SECRETS), CANDIDATE_V2, environment=ENVIRONMENT)
case.add_provider_route("GET /routes")(lambda request: {})


@case.add_route("POST /{label}")
def create_quote(request):
    if not request.is_regressed:
        request.call_provider("GET", f"/routes?key={SECRETS[request.path_parameters['label']]}")
    return {}


def test_case(cluster):
    for label in SECRETS:
        cluster.send_request(label, "POST", f"/{label}")
    if any(counter != {"mismatch": 1} for counter in replay_variants(cluster).values()):
        raise HarnessError("the omitted calls are not mismatches")
    captures = cluster.run_command("capture", "export")
    if any(secret in captures for secret in SECRETS.values()):
        raise HarnessError("a capture has a secret")
    check_stored_values(cluster, SECRETS)


case.run_test(test_case)
