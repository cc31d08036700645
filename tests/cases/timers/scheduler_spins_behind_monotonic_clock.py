"""CLIENT-9: the monotonic clock runs ahead of the wall clock, so gocron spins, and the run stalls.

Trigger:  a scheduler sleeps until its job is due, and then loops until the wall clock agrees. That
          is `runContinuous` of gocron 1.37, with which Gitea 1.25 runs a job every 10 minutes. On
          a real clock, the loop ends at once. The candidate is production's own version.
Expected: every request has its verdict within 60 s, as without the loop.
Actual:   the sandboxes spin, also between executions. Unmodified Gitea got 73 verdicts, and then
          none for 5 minutes, while six processes grew to between 1.2 and 4 GiB each.
Cause:    each call window advances both clocks, and the next execution sets back only the wall
          clock. The timer thus fires long before its time on the wall clock, which never gets there.

With --control, the scheduler does not check the wall clock.
"""

import json
import subprocess
import sys
import threading
import time

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

PERIOD_SECONDS, TIMEOUT_SECONDS = 90, 60
ROUTES = [f"GET /lists/{name}" for name in "abcdefghijklmnop"]
REQUESTS_PER_ROUTE = 5
case = Case(
    "".join(f'inbound."{route}" = {{}}\n' for route in ROUTES),
    settings={"replay.call_window": '"5s"'},
)
for route in ROUTES:
    case.add_route(route)(lambda _request: {})


def run_scheduler():
    while True:
        due_time = time.time() + PERIOD_SECONDS
        time.sleep(PERIOD_SECONDS)
        while not IS_CONTROL and time.time() < due_time:
            time.sleep(0)


def test_case(cluster):
    for route in ROUTES * REQUESTS_PER_ROUTE:
        cluster.send_request("read", *route.split())
    start_time = time.monotonic()
    try:
        command = [cluster.binary, "run", "stop", "--wait"]
        subprocess.run(command, cwd=cluster.directory, capture_output=True, timeout=TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        print("the run has not ended")
    print(f"waited for {time.monotonic() - start_time:.0f} s")
    verdicts = map(json.loads, cluster.run_command("report", "--format", "jsonl").splitlines())
    match_count = sum(verdict["verdict"] == "match" for verdict in verdicts)
    exit_with_result({"match": len(cluster.labels)}, {"match": match_count})


if sys.argv[1:2] == ["--serve"]:
    threading.Thread(target=run_scheduler, daemon=True).start()
case.run_test(test_case)
