"""RETEST-22: a time that is derived from the clock is compared exactly if it is over 400 days old.

Trigger: a route calls a provider, which takes 300 ms. v1 reads the clock before the call, and v2 after it. `/cutoff` returns
the start of a retention period of two years, in seconds. `/padded` returns the time in seconds with the fraction `.000000`.
With --control, the period is one year and there is no fraction.
Expected: no request is a mismatch, since the wait explains the difference.
Cause: `is_constant_time` (diff/src/constant_time.rs) takes such a text for a constant once production has it too.
"""

import datetime
import time

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

NAMES = ["cutoff", "padded", "plain"]
case = Case(
    'shared.keep = ["response.since"]\noutbound."GET /usage" = {}\n'
    + "".join(f'inbound."GET /{name}" = {{}}\n' for name in NAMES),
    settings={"replay.candidate": '"v2"'},
)


@case.add_provider_route("GET /usage")
def get_usage(request):
    time.sleep(0.3)
    return {}


@case.add_route("GET /{name}")
def get_report(request):
    name, now = request.path_parameters["name"], datetime.datetime.now(datetime.UTC)
    request.call_provider("GET", "/usage")
    if request.is_regressed:
        now = datetime.datetime.now(datetime.UTC)
    if name == "cutoff":
        now -= datetime.timedelta(days=365 if IS_CONTROL else 730)
    timespec = "microseconds" if name == "padded" and not IS_CONTROL else "seconds"
    return {"since": now.replace(microsecond=0).isoformat(timespec=timespec)}


def test_case(cluster):
    for name in NAMES:
        for _ in range(12):
            cluster.send_request(name, "GET", f"/{name}")
    outcomes = cluster.replay_traffic("v2")
    exit_with_result(dict.fromkeys(NAMES, 0), {name: outcomes[name]["mismatch"] for name in NAMES})


case.run_test(test_case)
