"""GATEWAY-5: after a failed first snapshot, `shadowtee up` never starts its run.

Trigger:  production's database refuses connections while `up` starts, and the gateway has a client.
          The database then accepts connections again.
Expected: `up` starts the live run, without a command of the operator.
Cause:    `run` in crates/shadowtee/src/commands/up/mod.rs made one attempt.

--control leaves the database available.
"""

import contextlib
import json
import signal
import subprocess
import time

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase

RUN_TIMEOUT_SECONDS = 45

case = DatabaseCase(
    'inbound."GET /menu" = {}',
    "CREATE TABLE customers (id int PRIMARY KEY);",
    settings={"database.snapshot.min_interval": '"2s"'},
)


@case.add_route("GET /menu")
def get_menu(_request):
    return {}


def test_case(cluster):
    if not IS_CONTROL:
        cluster.database_process.send_signal(signal.SIGINT)
        cluster.database_process.wait()
    log_path = cluster.directory / "up.log"
    cluster.start_process(
        [cluster.binary, "up"], stdout=subprocess.DEVNULL, stderr=log_path.open("w")
    )

    def has_finished_start():
        with contextlib.suppress(OSError):
            cluster.send_request("menu", "GET", "/menu")
        return ("Ready." if IS_CONTROL else "The start failed") in log_path.read_text()

    wait_until(has_finished_start, "the end of the start of `up`")
    if not IS_CONTROL:
        cluster.start_server("postgres", cluster.ports["database"])

    def count_runs():
        return len(json.loads(cluster.run_command("run", "list", "--json")))

    deadline = time.monotonic() + RUN_TIMEOUT_SECONDS
    while count_runs() == 0 and time.monotonic() < deadline:
        time.sleep(0.5)
    print(log_path.read_text()[:1000])
    return count_runs() == 1, f"expected: 1 run; actual: {count_runs()}"


case.run_test(test_case, starts_shadow=False)
