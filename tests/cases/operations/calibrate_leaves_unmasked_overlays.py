"""TOOL-8: `calibrate` leaves its overlays, with unmasked values, when its terminal closes, and
`teardown --yes` does not remove them.

Trigger: SIGHUP (a closed terminal or SSH connection) during the experiments. Then stop the
nodes and use `teardown --yes`.
Control: SIGINT.
Cause: calibrate/mod.rs keeps them in a `TempDir` named `calibrate-*`, and handles only SIGINT
and SIGTERM. Nothing removes an earlier one, and teardown.rs `SUBDIRECTORIES` lacks it.
"""

import signal
import subprocess

from calibration import create_deployment, record_spoiled_run
from deployment import IS_CONTROL, run_check, wait_until
from operator_tools import stop_all_nodes

STORED_VALUE = "plantedsegment"
SCHEMA = f"CREATE TABLE users (id int PRIMARY KEY, segment text); INSERT INTO users VALUES (1, '{STORED_VALUE}');"
POLICY = '[inbound."POST /orders"]\n[table.users]\nkeep = ["id"]\n'


def list_files_with_value(deployment):
    command = ["grep", "-rlFa", "--devices=skip", STORED_VALUE, "data"]
    return subprocess.run(
        command, cwd=deployment.directory, capture_output=True, text=True
    ).stdout.split()


def check_cleanup():
    with create_deployment(POLICY, ["express"], has_database=True, schema=SCHEMA) as deployment:
        record_spoiled_run(deployment, [("/orders", {"tier": "express"})] * 4)
        print("files with the value before `calibrate`:", list_files_with_value(deployment))
        process = deployment.start_process([deployment.binary, "calibrate"])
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
