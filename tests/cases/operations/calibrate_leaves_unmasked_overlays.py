"""TOOL-8: `calibrate` leaves its overlays, with unmasked values, when its terminal closes, and
`teardown --yes` does not remove them.

Trigger: SIGHUP (a closed terminal or SSH connection) during the experiments. Then stop the
nodes and use `teardown --yes`.
Control: SIGINT.
Cause: calibrate/mod.rs keeps them in a `TempDir` named `calibrate-*`, and handles only SIGINT
and SIGTERM. Nothing removes an earlier one, and teardown.rs `SUBDIRECTORIES` lacks it.
"""

import signal

from calibration import create_stored_value_deployment, list_files_with_value, start_experiment
from deployment import IS_CONTROL, run_check, wait_until
from operator_tools import stop_all_nodes


def check_cleanup():
    with create_stored_value_deployment() as deployment:
        process = start_experiment(deployment)
        wait_until(lambda: list_files_with_value(deployment), "an experiment", 120)
        process.send_signal(signal.SIGINT if IS_CONTROL else signal.SIGHUP)
        process.wait(60)
        stop_all_nodes(deployment)
        for _ in range(2):
            print(deployment.run_command("teardown", "--yes").stdout)
        paths = list_files_with_value(deployment)
        directories = [path.name for path in (deployment.directory / "data").iterdir()]
        return (
            not paths,
            "no file with the unmasked value",
            f"{paths}; the data directory has {directories}",
        )


run_check(check_cleanup)
