"""256 long polls of 15 s must not delay the verdicts of other sessions' fast requests by more
than 25 s."""

import concurrent.futures
import time

from stress_cluster import (
    configure_cluster,
    exit_with_result,
    get_json,
    send_request,
    start_cluster,
)

configure_cluster(
    '[inbound."GET /poll"]\n[inbound."GET /fast"]',
    'def build_response(path): return time.sleep(15 if path == "/poll" else 0)',
)
assert start_cluster()
with concurrent.futures.ThreadPoolExecutor(256) as executor:
    list(executor.map(lambda index: send_request("/poll", f"poll-{index}"), range(256)))
for index in range(50):
    send_request("/fast", index)
time.sleep(45)  # 20 s is the documented delay of a verdict.
match_counts = {
    route["route"]: route["verdicts"]["match"] for route in get_json("report")["routes"]
}
exit_with_result(match_counts["GET /fast"] == 50, f"matches after 45 s: {match_counts}")
