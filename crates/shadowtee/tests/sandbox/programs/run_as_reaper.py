"""Runs a command as the reaper of its orphans, which so stay in this process's tree."""

import ctypes
import subprocess
import sys

PR_SET_CHILD_SUBREAPER = 36

ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
subprocess.run(sys.argv[1:], check=False)
