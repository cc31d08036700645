"""Upgrades from the previous release to this build, and prints the result as a line of JSON.

The nodes use fixed loopback ports, so `make upgrade-test` runs this in a network namespace.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from .running_cluster import check_running_cluster
from .stored_data import check_stored_data


def copy_programs(source_directory: Path, output_directory: Path) -> Path:
    """Copies a build to where a sandbox's user can read it, and returns its `shadowtee`."""
    output_directory.mkdir()
    for name in ["shadowtee", "shadowtee-example"]:
        shutil.copy(source_directory / name, output_directory)
    return output_directory / "shadowtee"


def main() -> None:
    checks = {"running_cluster": check_running_cluster, "stored_data": check_stored_data}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old-directory", type=Path, default=".tools/previous-release")
    parser.add_argument("--new-directory", type=Path, default="target/release")
    parser.add_argument("--only", choices=checks)
    arguments = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    root = Path(tempfile.mkdtemp(prefix="shadowtee-upgrade-"))
    root.chmod(0o755)
    print(f"The files are in {root} until the test passes", flush=True)
    old_program = copy_programs(arguments.old_directory, root / "old")
    new_program = copy_programs(arguments.new_directory, root / "new")
    results = {
        name: check(old_program, new_program, root / name)
        for name, check in checks.items()
        if arguments.only in (None, name)
    }
    shutil.rmtree(root)
    print(json.dumps(results))


main()
