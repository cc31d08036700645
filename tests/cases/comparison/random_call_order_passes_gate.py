"""The checks of MUTANT-4 must not blame production's own version.

`/shuffled` sends two writes about one order in a random order, as a loop over a Go map does. `/retry` ignores
`Retry-After`, and waits for a random time.
Expected: every request matches, and the gate passes.
"""

import random
import time

from cluster import Response
from user_cluster import Case, exit_with_result

NAMES = ["shuffled", "retry"]
case = Case(
    'shared.keep = ["body.id", "header.retry-after"]\n'
    + "".join(f'inbound."POST /{it}" = {{}}\n' for it in NAMES)
    + "".join(f'outbound."POST /{it}" = {{}}\n' for it in ("invoice", "notify", "send"))
)
rejected_bodies = set()


@case.add_provider_route("POST /{name}")
def accept_write(request):
    if request.path_parameters["name"] != "send" or request.body in rejected_bodies:
        return {}
    rejected_bodies.add(request.body)
    return Response({}, 429, {"retry-after": "1"})


@case.add_route("POST /shuffled")
def send_shuffled_writes(request):
    for target in random.sample(["/invoice", "/notify"], 2):
        request.call_provider("POST", target, request.parse_json())
    return {}


@case.add_route("POST /retry")
def retry_with_jitter(request):
    while request.call_provider("POST", "/send", request.parse_json()).status == 429:
        time.sleep(random.uniform(0, 2))
    return {}


def test_case(cluster):
    for name in NAMES:
        for index in range(40):
            cluster.send_request(name, "POST", f"/{name}", {"id": 7100 + index})
    outcomes = cluster.replay_traffic("v1")
    print(outcomes)
    match_count = sum(counter["match"] for counter in outcomes.values())
    exit_with_result((len(cluster.labels), 0), (match_count, cluster.run_gate()))


case.run_test(test_case)
