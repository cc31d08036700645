"""OPERATE-20: `snapshot verify` exits with 0 when the directory of a generation that this
machine created is missing.

Trigger: two generations, and no `database.snapshot.address`, so they exist only here. The first
one's directory is missing, as after an incomplete restore of the data directory.

Expected: exit status 1. docs/database.md calls a generation lost "if its files are missing or
damaged".
Actual: the generation is not listed, and the exit status is 0.

Cause: `verify_generations` (crates/shadowtee/src/commands/snapshot/mod.rs:148-153) skips a
generation without a directory.

--control deletes only one file of that generation, which is reported.
"""

import shutil
from pathlib import Path

from deployment import IS_CONTROL, Deployment, run_check


def check_verify():
    with Deployment({"database.snapshot.method": "copy"}, has_database=True) as deployment:
        deployment.start_cluster()
        directory = Path(deployment.read_json("snapshot", "create")["generation"]["directory"])
        deployment.run_command("snapshot", "create")
        if IS_CONTROL:
            (directory / "data" / "global" / "pg_control").unlink()
        else:
            shutil.rmtree(directory)
        result = deployment.run_command("snapshot", "verify", "--json")
        return (
            result.returncode == 1,
            "exit status 1",
            f"exit status {result.returncode}, {result.stdout.strip()[:200]}",
        )


run_check(check_verify)
