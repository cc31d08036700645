"""What every harness shares."""

import contextlib
import json
import os
import shutil
import socket
import sys
from pathlib import Path

# Python exits with 1 after an uncaught exception, so a crash never counts as the bug.
BUG_EXIT_STATUS = 10
SETTINGS_VARIABLE = "CASE_SETTINGS"
# A map from dotted keys of shadowtee.toml to TOML values, which replace those of every case.
SETTING_OVERRIDES = json.loads(os.environ.get(SETTINGS_VARIABLE, "{}"))
# Below the ephemeral range, so that no outgoing connection takes a port before its server starts.
unused_ports = iter(range(20_000, 30_000))


def allocate_port():
    """Return a free TCP port that no earlier call has returned."""
    while True:
        port = next(unused_ports)
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port


def allocate_ports(names):
    return {name: allocate_port() for name in names}


def exit_with_summary(is_correct, summary):
    """Print `summary`, and exit with 0 if the product was correct, or else BUG_EXIT_STATUS."""
    print(summary)
    sys.exit(0 if is_correct else BUG_EXIT_STATUS)


def write_fixed_key(directory):
    """Replace the random masking key that `init` wrote to `directory` with the tests' key."""
    shutil.copyfile(Path(__file__).parents[2] / "harness/fixed.key", Path(directory, "masking.key"))


def copy_harness(directory):
    """Copy the harness modules to `directory`, where a sandboxed service imports them."""
    for path in Path(__file__).parent.glob("*.py"):
        shutil.copy(path, directory)
