"""FLEET-6: an export of verdicts fails if the log needs over 10 s for one page.

Trigger: the log nodes are paused for 13 s while `report --format jsonl` has pages left to read.
Expected: the export waits, and has every verdict.

--control does not pause them.
"""

import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

from log_cluster import BINARY, IS_CONTROL, run_test, wait_until

REQUEST_COUNT = 100
PAUSE_SECONDS = 13


def is_writing_to_pipe(process):
    paths = Path(f"/proc/{process.pid}/task").glob("*/wchan")
    return any("pipe_write" in path.read_text() for path in paths)


def check_export(cluster):
    cluster.start_all()
    cluster.run_command("run", "start", must_succeed=True)
    cluster.send_requests("request", REQUEST_COUNT)
    cluster.run_command("run", "stop", "--wait", must_succeed=True)

    # A full pipe blocks the export at its first page, and it reads fewer pages ahead than there
    # are shards.
    read_descriptor, write_descriptor = os.pipe()
    os.write(write_descriptor, b"\n" * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
    export = subprocess.Popen(
        [BINARY, "report", "--format", "jsonl", "--verdicts-only"],
        cwd=cluster.directory,
        stdout=write_descriptor,
    )
    os.close(write_descriptor)
    wait_until(lambda: is_writing_to_pipe(export), "the export to write its first page")
    paused_nodes = [] if IS_CONTROL else [cluster.processes[name] for name in cluster.log_names]
    for node in paused_nodes:
        node.send_signal(signal.SIGSTOP)
    counter = subprocess.Popen(["grep", "-c", "."], stdin=read_descriptor, stdout=subprocess.PIPE)
    time.sleep(PAUSE_SECONDS)
    has_waited = export.poll() is None
    for node in paused_nodes:
        node.send_signal(signal.SIGCONT)
    actual = (has_waited, export.wait(), int(counter.communicate()[0]))
    expected = (not IS_CONTROL, 0, REQUEST_COUNT)
    return actual == expected, f"(waited, exit status, lines): expected {expected}, actual {actual}"


run_test(check_export, has_worker=True, shard_count=8)
