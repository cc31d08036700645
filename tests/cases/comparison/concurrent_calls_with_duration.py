"""AFTER-8: a correct candidate that makes two related writes concurrently, in a service that reports its duration.

v1 sends two writes about one order in turn. v2 runs both at once. Before the first write, both versions do this:
  /plain     Nothing
  /sleeping  Sleep for 50 ms
  /computing Compute for about 30 ms
With --control, the response has no duration.
Expected: every request matches, and the gate passes.
"""

import hashlib
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

NAMES = ["plain", "sleeping", "computing"]
REQUEST_COUNT = 15
case = Case(
    'shared.keep = ["body.id", "body.took_ms"]\n'
    + "".join(f'inbound."POST /{it}" = {{}}\n' for it in NAMES)
    + "".join(f'outbound."POST /{it}" = {{}}\n' for it in ("invoice", "notify")),
    settings={"replay.candidate": '"v2"'},
)


@case.add_provider_route("POST /{name}")
def accept_write(request):
    return {}


@case.add_route("POST /{name}")
def handle_order(request):
    name, body, start = request.path_parameters["name"], request.parse_json(), time.monotonic()

    def create_invoice():
        if name == "computing":
            hashlib.pbkdf2_hmac("sha256", b"a", b"b", 100_000)
        time.sleep(0.05 if name == "sleeping" else 0)
        request.call_provider("POST", "/invoice", body)

    def send_notification():
        request.call_provider("POST", "/notify", body)

    if request.is_regressed:
        with ThreadPoolExecutor(2) as executor:
            for future in [executor.submit(it) for it in (send_notification, create_invoice)]:
                future.result()
    else:
        create_invoice()
        send_notification()
    return {} if IS_CONTROL else {"took_ms": round((time.monotonic() - start) * 1000)}


def test_case(cluster):
    for name in NAMES:
        for index in range(REQUEST_COUNT):
            cluster.send_request(name, "POST", f"/{name}", {"id": 7100 + index})
    outcomes = {label: dict(it) for label, it in cluster.replay_traffic("v2").items()}
    expected = {name: {"match": REQUEST_COUNT} for name in NAMES}
    exit_with_result((expected, 0), (outcomes, cluster.run_gate()))


case.run_test(test_case)
