"""A candidate that stops answering every route, /health too, must be restarted or named by
`status`.

Otherwise each partition completes 32 requests per `request_timeout`, all as mismatches of other
routes."""

import time

from stress_cluster import (
    configure_cluster,
    exit_with_result,
    get_json,
    send_request,
    start_cluster,
)

configure_cluster(
    '[inbound."GET /deadlock"]\n[inbound."GET /a"]',
    """
import ctypes
def build_response(path):
    if IS_CANDIDATE and path == "/deadlock":
        ctypes.PyDLL(None).sleep(600)  # Holds the interpreter lock.
    return {}""",
)
assert start_cluster()
send_request("/deadlock")
time.sleep(1)
for index in range(600):
    send_request("/a", index)
time.sleep(100)
report, problems = get_json("report"), get_json("status")["problems"]
exit_with_result(
    report["ledger"]["pending"] == 0 or problems,
    f"after 100 s: {report['ledger']}, {report['verdicts']}, problems {problems}",
)
