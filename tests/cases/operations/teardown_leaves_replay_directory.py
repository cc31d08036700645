"""UPKEEP-10: `teardown --yes` silently leaves the directory of a `shadowtee replay` whose terminal
was closed.

Trigger: `shadowtee replay` gets SIGHUP while its databases run. All nodes stop, and `teardown
--yes` follows.
Actual: `data/replay-*` keeps the overlays and the services' output, and is not named.
Control: the replay finishes.
Cause: `SUBDIRECTORIES` (shadowtee/src/commands/teardown/entries.rs) lacks `replay-*`, which
commands/replay.rs creates directly in `cluster.data_directory`.
"""

import signal
import subprocess

from deployment import IS_CONTROL, Deployment, run_check, wait_until
from operator_tools import stop_all_nodes


def check_teardown():
    with Deployment(has_database=True) as deployment:
        deployment.start_cluster()
        deployment.run_command("snapshot", "create")
        deployment.run_command("run", "start")
        for _ in range(50):
            deployment.send_request("POST", "/carts/1", "session", {"quantity": 1})
        deployment.run_command("run", "stop", "--wait")
        command = [deployment.binary, "replay", "--session-key", "session"]
        process = deployment.start_process(command, stdout=subprocess.DEVNULL)
        if not IS_CONTROL:
            pattern = "data/replay*/**/postmaster.pid"
            wait_until(lambda: list(deployment.directory.glob(pattern)), pattern, 60, 0.01)
            process.send_signal(signal.SIGHUP)
        process.wait()
        stop_all_nodes(deployment)
        result = deployment.run_command("teardown", "--yes")
        print(result.stdout, result.stderr)
        file_count = sum(path.is_file() for path in deployment.directory.glob("data/**/*"))
        return file_count == 0, "0 files in cluster.data_directory", file_count


run_check(check_teardown)
