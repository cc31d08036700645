"""SOURCE-6: after `sudo shadowtee setup`, the agent of the package's user cannot start.

Trigger:  The configuration and data directories belong to the nodes' user, as with the Debian
          package. Root runs `setup`, the step that `sudo shadowtee init` names next.
Expected: The agent starts afterwards, or `setup` refuses as `snapshot create` does.
Actual:   The agent exits with "cannot use .../tee.sock: Address already in use".
Cause:    `sample_traffic` (crates/shadowtee/src/commands/setup.rs) leaves `agent/NAME`, `tee.sock`,
          `tee.counters` and `output` in the data directory, owned by root.
Control:  The nodes' user runs `setup`.
"""

import shutil
import subprocess

from case_support import exit_with_summary
from cluster import IS_CONTROL, Case

TIMEOUT_EXIT_STATUS = 124
case = Case(policy='[inbound."GET /health"]\n')


def test_case(cluster):
    binary = shutil.copy(cluster.binary, cluster.directory / "shadowtee")
    (cluster.directory / "data").mkdir(exist_ok=True)
    subprocess.run(["chown", "-R", "nobody:nogroup", cluster.directory], check=True)
    options = {"cwd": cluster.directory, "capture_output": True, "text": True}
    node_options = {**options, "user": "nobody", "group": "nogroup"}
    setup_options = node_options if IS_CONTROL else options
    print(subprocess.run([binary, "setup", "--duration", "2s"], **setup_options).stderr)
    result = subprocess.run(["timeout", "4", binary, "agent", "--name", "local"], **node_options)
    exit_with_summary(
        result.returncode == TIMEOUT_EXIT_STATUS,
        f"expected: the agent runs; actual: status {result.returncode}, {result.stderr[-150:]!r}",
    )


case.run_test(test_case, starts_shadow=False)
