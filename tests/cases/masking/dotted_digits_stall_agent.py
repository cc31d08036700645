"""LEAK-3: one request within every limit stalls the agent, and no other request of the host is
saved.

Trigger: one gzip request of about 12 KB, whose JSON has a string of 8,000,000 bytes that
repeats `1.1..`. The default policy and the default limits apply. The service may reject the
request; it is copied anyway.
Expected: the request is saved or dropped as `masking_limit`, and the 20 ordinary requests after
it are saved within 60 s, as they are when the string repeats `1.1, ` (--control).
Actual: the agent saves none of them, the ledger counts 32,768 `gateway_lost`, and `status`
shows no problem.
 Masking takes quadratic time: 0.1 MB take 1.4 s, and 0.4 MB 22 s, which extrapolates to over 2
 hours for 8 MB.
Cause: `match_number` (crates/masking/src/token/span.rs:305-306) scans the whole remaining run
of digits and dots for each number that is followed by `.` and a digit. `is_after_dot`
(span.rs:163) prevents the repeated scan only after exactly one dot."""

import gzip
import json
import time

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

ORDINARY_REQUEST_COUNT = 20
TIMEOUT_SECONDS = 60
case = Case(policy='[inbound."POST /notes"]\n')


@case.add_route("POST /notes")
def create_note(request):
    return Response({}, 400 if "content-encoding" in request.headers else 201)


def test_case(cluster):
    def get_saved_count():
        return cluster.get_ledger()["cluster"]["saved"]

    cluster.send_request("before", "POST", "/notes", {"text": "before"})
    cluster.export_text(1)
    unit = "1.1, " if has_control_flag() else "1.1.."
    body = gzip.compress(json.dumps({"text": unit * 1_600_000}).encode())
    cluster.send_request(
        "large",
        "POST",
        "/notes",
        body,
        {"content-type": "application/json", "content-encoding": "gzip"},
    )
    time.sleep(1)
    for index in range(ORDINARY_REQUEST_COUNT):
        cluster.send_request("after", "POST", "/notes", {"text": f"after {index}"})
    start_time = time.monotonic()
    while (
        get_saved_count() < 1 + ORDINARY_REQUEST_COUNT
        and time.monotonic() - start_time < TIMEOUT_SECONDS
    ):
        time.sleep(1)
    saved_count, elapsed_seconds = get_saved_count() - 1, time.monotonic() - start_time
    print(cluster.run_command("status"))
    print(f"request body: {len(body)} bytes; ledger: {cluster.get_ledger()['cluster']}")
    raise Result(
        saved_count >= ORDINARY_REQUEST_COUNT,
        f"at least {ORDINARY_REQUEST_COUNT} captures saved within {TIMEOUT_SECONDS} s",
        f"{saved_count} saved after {elapsed_seconds:.0f} s",
    )


case.run_test(test_case)
