"""GATEWAY-5: `setup` stops its gateway and recorder for the whole trial.

Trigger:  a user sends a request during the trial, which lasts because the control does not become ready.
Expected: status 200.
Actual:   the connection is refused.
Cause:    `setup` stopped the proxies at the end of its sample.
Control:  the request is sent during the sample.
"""

import os
import signal
import subprocess
import time

from cluster import IS_CONTROL, wait_until
from user_cluster import Case, exit_with_result

case = Case(
    policy="",
    environment={"IS_SLOW": "1"},
    production_environment={"IS_SLOW": ""},
    settings={"service.v1.startup_timeout": '"10m"'},
)


@case.add_route("GET /menu")
def get_menu(_request):
    return {}


def test_case(cluster):
    log_path = cluster.directory / "setup.log"
    process = cluster.start_process(
        [cluster.binary, "setup", "--duration=10m"],
        stdout=subprocess.DEVNULL,
        stderr=log_path.open("w"),
    )
    wait_until(lambda: "from 2 tees" in log_path.read_text(), "the tees", 120)
    for _ in range(5):
        cluster.send_request("menu", "GET", "/menu")
    if not IS_CONTROL:
        process.send_signal(signal.SIGINT)
        wait_until(lambda: "Trial 1" in log_path.read_text(), "the trial", 120)
    try:
        result = cluster.send_request("menu", "GET", "/menu").status
    except OSError as error:
        result = type(error).__name__
    exit_with_result(200, result)


if os.environ.get("IS_SLOW"):
    time.sleep(600)
case.run_test(test_case, starts_shadow=False)
