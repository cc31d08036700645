"""PAGES-4: `calibrate` writes the unmasked values that it tests to disk.

Trigger:  An experiment tests a tokenized column. The command is killed during it.
Expected: No file of the data directory has the column's value, while it runs or afterwards. No other user can read
          the experiment's shared memory, and `teardown` removes it.
"""

import time
from pathlib import Path

from calibration import create_stored_value_deployment, list_files_with_value, start_experiment
from deployment import run_check, wait_until
from operator_tools import stop_all_nodes

OBSERVATION_SECONDS = 5


def check_files():
    with create_stored_value_deployment() as deployment:
        process = start_experiment(deployment)
        paths = set()
        wait_until(
            lambda: paths.update(list_files_with_value(deployment)) or paths, "an experiment", 120
        )
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            paths.update(list_files_with_value(deployment))
        process.kill()
        process.wait(60)
        paths.update(list_files_with_value(deployment))
        modes = {path.stat().st_mode & 0o777 for path in Path("/dev/shm").glob("shadowtee-exp*")}
        stop_all_nodes(deployment)
        print(deployment.run_command("teardown", "--yes").stdout)
        disk_paths = sorted(path for path in paths if not path.startswith("/dev/shm/"))
        actual = (disk_paths, modes, list_files_with_value(deployment))
        return (
            actual == ([], {0o700}, []),
            "no file on disk, mode 0700, and no file after `teardown`",
            actual,
        )


run_check(check_files)
