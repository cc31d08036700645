"""Replays the test files that earlier builds exported from the demo, or writes a new one."""

import json
import shutil
import signal
import subprocess
from pathlib import Path

from harness.cluster import wait_until

DEMO_ARGUMENTS = ["--duration=3s", "--rate=60", "--customer-count=300", "--restaurant-count=20"]
# Stands for the example's program in the configuration beside each file.
PROGRAM_PLACEHOLDER = "@program@"
KEPT_SECTIONS = ("[database]", "[egress]", "[replay]", "[service.")


def check_test_file(program: Path, scratch_directory: Path, path: Path) -> None:
    """Checks that the checkout's regression fails on `path`, and that its fix passes."""
    example = shutil.copy(program.with_name("shadowtee-example"), scratch_directory)
    config_path = scratch_directory / "shadowtee.toml"
    config = path.with_suffix(".toml").read_text()
    config_path.write_text(config.replace(PROGRAM_PLACEHOLDER, str(example)))
    for candidate, expected_status in [("v2", 1), ("v2-fixed", 0)]:
        arguments = ["--config", str(config_path), "--candidate", candidate, "--json"]
        result = subprocess.run([program, "test", path, *arguments], stdout=subprocess.PIPE)
        if result.returncode != expected_status:
            raise AssertionError(f"{path.name}: {candidate} has the result {result}")
        report = json.loads(result.stdout)
        fields = {cause["field"] for cause in report["differences"]}
        is_blamed = "body.total_cents" in fields
        if is_blamed != (candidate == "v2") or report["verdicts"]["inconclusive"]:
            raise AssertionError(f"{path.name}: {candidate} has {report['verdicts']} and {fields}")
        print(f"{path.name} {candidate}: {report['verdicts']}")


def write_test_file(program: Path, scratch_directory: Path, path: Path) -> None:
    """Exports the demo's wrong total to `path`, with a configuration beside it."""
    directory, log_path = scratch_directory / "export", scratch_directory / "export.log"
    command = [str(program), "demo", "--keep-running", "--directory", str(directory)]
    config_path = directory / "shadow/shadowtee.toml"
    options = ["--config", str(config_path), "--run", "1"]
    with log_path.open("w") as log, subprocess.Popen(command + DEMO_ARGUMENTS, stderr=log) as demo:
        try:
            wait_until("the demo has reported", lambda: "Commands:" in log_path.read_text())
            report = json.loads(subprocess.check_output([program, "report", "--json", *options]))
            findings = {cause["field"]: cause["finding"] for cause in report["differences"]}
            options += ["--finding", str(findings["body.total_cents"]), "--output", str(path)]
            subprocess.run([program, "export", *options], check=True)
            sections = config_path.read_text().split("\n\n")
        finally:
            demo.send_signal(signal.SIGINT)
    config = "\n\n".join(section for section in sections if section.startswith(KEPT_SECTIONS))
    example = str(program.with_name("shadowtee-example"))
    path.with_suffix(".toml").write_text(config.replace(example, PROGRAM_PLACEHOLDER) + "\n")
