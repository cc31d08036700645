"""REVIEW-15: production's own version fails the gate if it exits with 0 to be restarted.

Trigger: the service ends its process after a number of requests with a random jitter, as a
`max_requests` setting does to bound its memory. The sides exit a different number of times.
Expected: `report --check` exits with 0.
Actual: no request is a mismatch, but the gate fails with "uncompared effects: the control (or
the candidate) executed service exit process outside any request".
Cause: `Instance::take_crash` (crates/replay/src/instance/mod.rs) makes each exit a write, whatever
its status and although the control exits too. One exit without a counterpart fails the gate.

--control: the service does not exit.
"""

import itertools
import os
import random
import threading
import time

from cluster import IS_CONTROL
from verdict_cluster import Case

case = Case(settings={"replay.call_window": '"1s"'}, policy='[inbound."GET /page"]\n')
max_request_count = random.randrange(8, 40)
request_numbers = itertools.count(1)
# The harness does not restart production, so only the sandboxed processes exit.
is_supervised = "SERVICE_VERSION" in os.environ


@case.add_route("GET /page")
def get_page(request):
    if next(request_numbers) == max_request_count and is_supervised and not IS_CONTROL:
        threading.Timer(0.02, os._exit, [0]).start()
    return {}


def test_case(cluster):
    for _ in range(240):
        cluster.send_request("page", "GET", "/page")
        time.sleep(0.05)
    cluster.replay_traffic("v1")
    gate_status = cluster.check_gate()
    return gate_status == 0, f"expected: report --check exits 0; actual: it exits {gate_status}"


case.run_test(test_case)
