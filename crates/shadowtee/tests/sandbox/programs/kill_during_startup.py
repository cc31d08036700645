"""Kills `./shadowtee sandbox exec` at points spread over its start-up.

As the reaper of all orphans, this process runs out of children only if every helper dies too.
"""

import contextlib
import ctypes
import os
import signal
import subprocess
import time

PR_SET_CHILD_SUBREAPER = 36
KILL_COUNT = 40
TIMEOUT_SECONDS = 60
EXEC_COMMAND = ["./shadowtee", "sandbox", "exec", "--"]

ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
start_time = time.monotonic()
subprocess.run([*EXEC_COMMAND, "true"], check=True)
startup_seconds = time.monotonic() - start_time

for kill_index in range(KILL_COUNT):
    worker = subprocess.Popen([*EXEC_COMMAND, "sleep", "600"], stdin=subprocess.DEVNULL)
    time.sleep(startup_seconds * kill_index / KILL_COUNT)
    worker.kill()
    worker.wait()

signal.alarm(TIMEOUT_SECONDS)
with contextlib.suppress(ChildProcessError):
    while True:
        os.wait()
print("no process remains")
