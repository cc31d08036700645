"""RELAY-11: without production's secret, a call with `X-Amz-Security-Token` makes its request inconclusive.

Trigger: the sandboxes have a placeholder for the secret, as docs/configuration.md recommends. One route
sends it in `x-amz-security-token`, and one in `x-goog-api-key`.
--control: both send it in `x-api-key`.
"""

import os

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    'inbound."POST /queue" = {}\ninbound."POST /maps" = {}\noutbound."POST 127.0.0.1/send" = {}',
    environment={"PROVIDER_SECRET": "placeholder"},
    production_environment={"PROVIDER_SECRET": "AbC93kdLq0Zx81mnPw4T"},
)
case.add_provider_route("POST /send")(lambda _request: {})
HEADER_NAMES = {"queue": "x-amz-security-token", "maps": "x-goog-api-key"}


@case.add_route("POST /{kind}")
def send_call(request):
    name = "x-api-key" if IS_CONTROL else HEADER_NAMES[request.path_parameters["kind"]]
    request.call_provider("POST", "/send", {}, {name: os.environ["PROVIDER_SECRET"]})
    return {}


def test_case(cluster):
    for kind in [*HEADER_NAMES] * 6:
        cluster.send_request("send", "POST", f"/{kind}", {})
    exit_with_result({"match": 12}, dict(cluster.replay_traffic("v1")["send"]))


case.run_test(test_case)
