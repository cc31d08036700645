"""Writes a fixture: what a demo stored, as it was appended, sealed and purged."""

import json
import shutil
import subprocess
from pathlib import Path

from harness.cluster import wait_until

from .cluster import StoredCluster

DEMO_ARGUMENTS = ["--duration", "8s", "--customer-count", "300", "--restaurant-count", "20"]
LONG_RETENTION = 'retention_age = "36500d"'
STATE_NAMES = ["appended", "sealed", "purged"]


def run_demo(program: Path, scratch_directory: Path, output_directory: Path) -> None:
    # A run stores its services' paths, which should not name the build directory.
    for name in ["shadowtee", "shadowtee-example"]:
        shutil.copy(program.with_name(name), scratch_directory)
    directory = scratch_directory / "demo"
    command = [str(scratch_directory / "shadowtee"), "demo", "--directory", str(directory)]
    subprocess.run(command + DEMO_ARGUMENTS, check=True, stdout=subprocess.DEVNULL)
    for path in directory.glob("shadow/data/snapshots/*/data"):
        shutil.rmtree(path)
    omitted = shutil.ignore_patterns("credentials", "up.log", "output", "worker", "agent", "clock")
    shutil.copytree(directory / "shadow", output_directory, ignore=omitted)


def run_until_files_exist(cluster: StoredCluster, retention: str, patterns: list[str]) -> None:
    """Runs the cluster with a short `retention`, which causes files that a demo does not have."""

    def has_files() -> bool:
        directories = cluster.directory.glob("data/log/*")
        return all(any(path.glob(pattern)) for path in directories for pattern in patterns)

    cluster.edit_config(LONG_RETENTION, retention)
    with cluster.run_nodes():
        wait_until(f"{patterns} exist", has_files)
    cluster.edit_config(retention, LONG_RETENTION)


def write_fixture(program: Path, scratch_directory: Path, archive: Path) -> None:
    root = scratch_directory / "fixture"
    appended, sealed, purged = [StoredCluster(program, root / name) for name in STATE_NAMES]
    run_demo(program, scratch_directory, appended.directory)
    appended.edit_config('credentials_directory = "credentials"\n', "")
    appended.edit_config("ui_listen", "# ui_listen")
    appended.edit_config("[storage]\n", f"[storage]\n{LONG_RETENTION}\n")
    shutil.copytree(appended.directory, sealed.directory)
    run_until_files_exist(sealed, 'retention_bytes = "1MiB"', ["*/*.segment", "*/*.span"])
    shutil.copytree(sealed.directory, purged.directory)
    patterns = ["shard-0/checkpoint-*", "shard-1/checkpoint-*"]
    run_until_files_exist(purged, 'retention_age = "10s"', patterns)
    for cluster in [appended, sealed, purged]:
        with cluster.run_nodes():
            contents = cluster.read_contents()
        (cluster.directory / "expected.json").write_text(json.dumps(contents))
    subprocess.run(["tar", "-c", "-I", "xz -9", "-f", archive, "-C", root, "."], check=True)
