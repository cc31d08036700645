"""LEAK-20: without a delegated cgroup, `limits.memory_bytes` is never enforced on a process
whose main thread has exited.

Trigger: a service with `memory_bytes = "128 MiB"` starts a worker thread and ends `main` with
`pthread_exit`, as threaded C servers do. The thread then leaks 64 MiB every 150 ms up to 640
MiB, and holds them for 2 s.
Expected: the service is killed, as it is when the main thread waits for the worker thread
(--control). NARROW-9 allows only a brief excess.
Actual: it holds 640 MiB and exits with 0. Only RLIMIT_DATA remains, which is twice the limit
plus 1 GiB for each process.
Cause: `check_memory` (crates/sandbox/src/helpers/supervisor.rs:131-141) reads
`/proc/PID/status`. For a thread group whose leader is a zombie that file has no `RssAnon`, so
`sum_fields` returns None and `filter_map` counts the process as 0 bytes."""

import os
import subprocess
import tempfile
from pathlib import Path

from cluster import SYSTEM_PYTHON
from masking_cluster import Result, has_control_flag, run_main

SERVICE_SOURCE = """
import ctypes, os, sys, threading, time

def leak_memory():
    blocks = []
    for _ in range(10):
        time.sleep(0.15)
        blocks.append(b"x" * (64 << 20))
    time.sleep(2)
    print("holds 640 MiB", flush=True)
    os._exit(0)

threading.Thread(target=leak_memory).start()
if sys.argv[1] == "exit":
    ctypes.CDLL(None).pthread_exit(None)
"""


def test_memory_limit():
    binary = Path(os.environ.get("SHADOWTEE", "target/release/shadowtee")).resolve()
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run([binary, "init", "."], cwd=directory, check=True, capture_output=True)
        with open(Path(directory, "shadowtee.toml"), "a") as config_file:
            config_file.write(
                '\n[service.leaking]\ncommand = ["true"]\nport = 8080\nlimits.memory_bytes = "128 MiB"\n'
            )
        command = [SYSTEM_PYTHON, "-c", SERVICE_SOURCE, "wait" if has_control_flag() else "exit"]
        result = subprocess.run(
            [
                binary,
                "sandbox",
                "exec",
                "--config",
                "shadowtee.toml",
                "--service",
                "leaking",
                "--",
                *command,
            ],
            cwd=directory,
            capture_output=True,
            text=True,
            timeout=120,
        )
    is_killed, has_finished = (
        "limits.memory_bytes" in result.stderr,
        "holds 640 MiB" in result.stdout,
    )
    assert is_killed or has_finished, (
        f"`sandbox exec` exited with {result.returncode}: {result.stderr}"
    )
    raise Result(
        is_killed,
        "the service is killed above 128 MiB",
        f"exit status {result.returncode}, {(result.stdout + result.stderr).strip()!r}",
    )


run_main(test_memory_limit)
