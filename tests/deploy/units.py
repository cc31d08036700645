"""The systemd units, as systemd's own `--test` mode resolves them."""

import re
import shutil
from pathlib import Path

from .support import DEPLOY_DIRECTORY, run_command


def check_units(directory: Path) -> None:
    """An agent precedes tees with other instance names, and can create the example's socket."""
    unit_directory = shutil.copytree(DEPLOY_DIRECTORY / "systemd", directory / "units")
    tees = ["shadowtee-gateway@edge.service", "shadowtee-recorder@payments.service"]
    agent = "shadowtee-agent@local.service"
    (unit_directory / "host.target").write_text(f"[Unit]\nWants={agent} {' '.join(tees)}\n")
    # systemd refuses `--test` as root.
    output = run_command(
        *("setpriv", "--reuid=65534", "env", f"SYSTEMD_UNIT_PATH={unit_directory}:"),
        *("/lib/systemd/systemd", "--test", "--system", "--unit=host.target", "--no-pager"),
    )
    unit_dump, job_dump = output.split("-> By jobs:")
    units = dict(re.findall(r"-> Unit (\S+):\n(.*?)(?=-> Unit |\Z)", unit_dump, re.DOTALL))
    assert "shadowtee-agents.target -> start" in job_dump
    assert "Before: shadowtee-agents.target" in units[agent]
    assert "RuntimeDirectory: shadowtee" in units[agent]
    # A weight is relative to the other units of the same slice.
    assert "Slice: system.slice" in units[agent]
    for tee in tees:
        assert "After: shadowtee-agents.target" in units[tee]
