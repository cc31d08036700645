"""UP-1: a second `up` prints `Ready`, although none of its nodes can start.

Trigger:  The operator runs `up` while another `up` of the same configuration is running.
Expected: It exits with 2 and a node's error, since none of its proxies has had a client (docs/operations.md).
Actual:   It prints `Ready`, and restarts its nodes every second for as long as it runs.
Cause:    `Nodes::watch_during` (crates/shadowtee/src/commands/up/nodes.rs) fails only at a node's second exit, which
          it sees after 2 s at the earliest. The other cluster's healthy status has ended the start by then.
Control:  No other `up` is running, and this one must become ready.
"""

import subprocess
import time

from case_support import exit_with_summary
from cluster import IS_CONTROL, Case, wait_until

case = Case('inbound."GET /menu" = {}')


@case.add_route("GET /menu")
def get_menu(_request):
    return {}


def test_case(cluster):
    if not IS_CONTROL:
        cluster.start_shadow_or_exit()
    log_path = cluster.directory / "second-up.log"
    process = cluster.start_process(
        [cluster.binary, "up"], stdout=subprocess.DEVNULL, stderr=log_path.open("w")
    )
    wait_until(
        lambda: "Ready" in log_path.read_text() or process.poll() is not None,
        "the end of the start",
    )
    time.sleep(5)
    print(log_path.read_text())
    actual = {"is_ready": "Ready" in log_path.read_text(), "exit_status": process.poll()}
    expected = {"is_ready": IS_CONTROL, "exit_status": None if IS_CONTROL else 2}
    exit_with_summary(actual == expected, f"expected: {expected}; actual: {actual}")


case.run_test(test_case, starts_shadow=False)
