"""What every harness shares."""

import json
import os
import shutil
import sys
from pathlib import Path

# Python exits with 1 after an uncaught exception, so a crash never counts as the bug.
BUG_EXIT_STATUS = 10
SETTINGS_VARIABLE = "CASE_SETTINGS"
# A map from dotted keys of shadowtee.toml to TOML values, which replace those of every case.
SETTING_OVERRIDES = json.loads(os.environ.get(SETTINGS_VARIABLE, "{}"))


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
