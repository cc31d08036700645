"""PAGES-4: `calibrate` writes the unmasked values that it tests to disk.

Trigger:  An experiment tests a tokenized column.
Expected: No file of the data directory has the column's value, while it runs or afterwards.
"""

import signal

from calibration import create_stored_value_deployment, list_files_with_value, start_experiment
from deployment import run_check, wait_until


def check_files():
    with create_stored_value_deployment() as deployment:
        process = start_experiment(deployment)
        wait_until(
            lambda: list_files_with_value(deployment) or process.poll() is not None,
            "the value on disk, or the end of `calibrate`",
            120,
        )
        paths = list_files_with_value(deployment)
        process.send_signal(signal.SIGINT)
        process.wait(60)
        return not paths, "no file with the unmasked value", paths


run_check(check_files)
