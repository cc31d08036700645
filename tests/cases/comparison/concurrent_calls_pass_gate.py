"""The checks of MUTANT-4 must not blame a correct candidate.

v1 sends two writes about one order to one provider, in turn. On each route, v2 differs as follows:
  /concurrent  It starts the second write first, and both run at once.
  /staggered   Both run at once, but the first one's thread sleeps before its call.
  /chained     Both run at once, but the first one's thread makes a slow read before its call, as v1 does.
  /unrelated   The writes share no identifier, and v2 swaps them.
  /backoff     After a 429, v2 waits for longer than `Retry-After`.
Expected: every request matches, and the gate passes.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Response
from user_cluster import Case, exit_with_result

NAMES = ["concurrent", "staggered", "chained", "unrelated", "backoff"]
REQUEST_COUNT = 10
case = Case(
    'shared.keep = ["body.id", "header.retry-after"]\noutbound."GET /rates" = {}\n'
    + "".join(f'inbound."POST /{it}" = {{}}\n' for it in NAMES)
    + "".join(f'outbound."POST /{it}" = {{}}\n' for it in ("invoice", "notify", "send"))
)
rejected_bodies = set()


@case.add_provider_route("GET /rates")
def get_rates(request):
    time.sleep(0.05)
    return {}


@case.add_provider_route("POST /{name}")
def accept_write(request):
    if request.path_parameters["name"] != "send" or request.body in rejected_bodies:
        return {}
    rejected_bodies.add(request.body)
    return Response({}, 429, {"retry-after": "1"})


@case.add_route("POST /{name}")
def handle_order(request):
    name, body = request.path_parameters["name"], request.parse_json()

    def create_invoice():
        if name == "chained":
            request.call_provider("GET", "/rates")
        time.sleep(0.05 if name == "staggered" else 0)
        request.call_provider("POST", "/invoice", body)

    def send_notification():
        request.call_provider("POST", "/notify", {} if name == "unrelated" else body)

    if name == "backoff":
        while request.call_provider("POST", "/send", body).status == 429:
            time.sleep(2 if request.is_regressed else 1)
    elif request.is_regressed:
        with ThreadPoolExecutor(1 if name == "unrelated" else 2) as executor:
            for future in [executor.submit(it) for it in (send_notification, create_invoice)]:
                future.result()
    else:
        create_invoice()
        send_notification()
    return {}


def test_case(cluster):
    for name in NAMES:
        for index in range(REQUEST_COUNT):
            cluster.send_request(name, "POST", f"/{name}", {"id": 7100 + index})
    outcomes = {label: dict(it) for label, it in cluster.replay_traffic("v2").items()}
    expected = {name: {"match": REQUEST_COUNT} for name in NAMES}
    exit_with_result((expected, 0), (outcomes, cluster.run_gate()))


case.run_test(test_case)
