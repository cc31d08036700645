"""MAINT-4: the first `init` writes no key or policy if cluster.data_directory has `lost+found`.

--control leaves the data directory empty.
"""

import subprocess
import tempfile
from pathlib import Path

from case_support import exit_with_summary
from log_cluster import BINARY, IS_CONTROL

with tempfile.TemporaryDirectory() as directory:
    Path(directory, "data" if IS_CONTROL else "data/lost+found").mkdir(parents=True)
    subprocess.run([BINARY, "init", directory], check=True)
    names = ("masking.key", "policy.toml")
    missing_names = [name for name in names if not Path(directory, name).exists()]
exit_with_summary(not missing_names, f"expected no missing file; actual {missing_names}")
