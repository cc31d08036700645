"""REDRAFT-7: a secret in the path of a URL in `environment` is stored in verdicts and in the sign-off report.

Trigger: both versions post to `WEBHOOK_URL`, whose last path segment is its secret. The candidate omits the call.
Expected: OPS-9. The values of `environment` are hidden in verdicts and reports, and the capture of the same call
has a token.
Actual: the verdicts and `report --format html` have the secret.
Cause: `list_parts` (crates/masking/src/environment.rs) lists a URL's password and query values, but not its path,
and a verdict has the call's target without the scheme.
--control: the secret is a query parameter of that URL.
"""

import os
from urllib.parse import urlsplit

from cluster import IS_CONTROL
from user_cluster import Case, HarnessError, exit_with_result

SECRET = "qT7vLw2ZpX9mKd4RbN8s"
TARGET = f"/services/alerts{'?key=' if IS_CONTROL else '/'}{SECRET}"
case = Case('[inbound."POST /quotes"]\n', environment={"WEBHOOK_URL": f"http://chat.test{TARGET}"})
case.add_provider_route("POST /services/.*")(lambda request: {})


@case.add_route("POST /quotes")
def create_quote(request):
    if not request.is_regressed:
        url = urlsplit(os.environ["WEBHOOK_URL"])
        request.call_provider("POST", url._replace(scheme="", netloc="").geturl(), {})
    return {}


def test_case(cluster):
    from stored_values import list_stored_values

    for _ in range(3):
        cluster.send_request("quote", "POST", "/quotes")
    if cluster.replay_traffic("v2")["quote"] != {"mismatch": 3}:
        raise HarnessError("the omitted calls are not mismatches")
    if SECRET in cluster.run_command("capture", "export"):
        raise HarnessError("a capture has the secret")
    exit_with_result(
        {"is_stored": False, "is_in_report": False},
        {
            "is_stored": bool(list_stored_values(cluster, [SECRET])),
            "is_in_report": SECRET in cluster.run_command("report", "--format", "html"),
        },
    )


case.run_test(test_case)
