"""Opens every fixture with this build, or writes a new one.

The fixtures name fixed loopback ports, so `make format-test` runs this in a network namespace.
"""

import argparse
import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from .cluster import StoredCluster
from .test_files import check_test_file, write_test_file
from .writer import STATE_NAMES, write_fixture

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
# What `apply` makes of the key and policy of each fixture with an earlier masking algorithm.
UPGRADED_FINGERPRINTS = {
    "042a1236c50d4e4fa7166398709c4c55": "06fb5c04a3db77c572de3b5f5a901889",
    "cd051a32c7746584577ef30528955a49": "b05965ea122b674b3d517988f6dcf8f2",
    "b9a95dbe9c737cd69f2281b7dfe9065c": "d9a8d8556f71d85bf7954381029a9d98",
    "8310a2515dbfa0413951a214435c754f": "5f98569abbb6e708319aa9c2d69da82a",
}


def find_loss(expected: Any, actual: Any, path: str) -> str | None:
    """Describes the first value of `expected` that `actual` lacks. New keys are allowed."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        children = [(key, value, actual.get(key)) for key, value in expected.items()]
    elif isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        children = list(zip(range(len(expected)), expected, actual, strict=True))
    else:
        return None if expected == actual else f"{path}: {expected!r:.200} became {actual!r:.200}"
    losses = (find_loss(value, other, f"{path}.{key}") for key, value, other in children)
    return next(filter(None, losses), None)


def check_fixture(program: Path, scratch_directory: Path, archive: Path) -> None:
    root = Path(tempfile.mkdtemp(dir=scratch_directory))
    subprocess.run(["tar", "-x", "-f", archive, "-C", root], check=True)
    for name in STATE_NAMES:
        cluster = StoredCluster(program, root / name)
        expected = json.loads((cluster.directory / "expected.json").read_text())
        with cluster.run_nodes():
            loss = find_loss(expected, cluster.read_contents(), f"{archive.name} {name}")
            if not loss:
                cluster.run_command("shard split --shard-count 4")
                loss = find_loss(expected, cluster.read_contents(), f"{name} after a split")
            cluster.check_fingerprint(expected["fingerprint"])
            if not loss:
                # The stored ranges must outlast the activation of this build's algorithm.
                cluster.run_command("apply")
                stored = expected["fingerprint"]
                expected["fingerprint"] = UPGRADED_FINGERPRINTS.get(stored, stored)
                loss = find_loss(expected, cluster.read_contents(), f"{name} after `apply`")
        if loss:
            sys.exit(loss)
        print(f"{archive.name} {name}: {len(expected['captures'])} captures are unchanged")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default="target/release/shadowtee")
    parser.add_argument("--write", metavar="VERSION", help="first writes this release's fixture")
    parser.add_argument(
        "--write-test-file", metavar="FORMAT_VERSION", help="first writes this release's test file"
    )
    arguments = parser.parse_args()
    program = arguments.program.resolve()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory(prefix="shadowtee-formats-") as name:
        scratch_directory = Path(name)
        scratch_directory.chmod(0o755)
        if arguments.write:
            archive = FIXTURE_DIRECTORY / f"{arguments.write}.tar.xz"
            write_fixture(program, scratch_directory, archive)
        if arguments.write_test_file:
            path = FIXTURE_DIRECTORY / f"version-{arguments.write_test_file}.shadowtee"
            write_test_file(program, scratch_directory, path)
        archives = sorted(FIXTURE_DIRECTORY.glob("*.tar.xz"))
        test_files = sorted(FIXTURE_DIRECTORY.glob("*.shadowtee"))
        if not archives or not test_files:
            sys.exit(f"{FIXTURE_DIRECTORY} lacks a fixture")
        for path in test_files:
            check_test_file(program, scratch_directory, path)
        for archive in archives:
            check_fixture(program, scratch_directory, archive)


main()
