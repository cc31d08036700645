"""After the data directory's file system was full, the log must elect leaders and save again.

Needs root: it mounts a 200 MiB tmpfs in a private mount namespace. The fault depends on timing,
so it makes 4 attempts."""

import atexit
import contextlib
import os
import subprocess
import time

from stress_cluster import (
    configure_cluster,
    exit_with_result,
    run_shadowtee,
    send_request,
    start_cluster,
)

os.environ.pop("RUST_BACKTRACE", None)
configure_cluster('[inbound."GET /a"]')
os.mkdir("data")
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m,mode=755", "tmpfs", "data"], check=True)
atexit.register(subprocess.run, ["umount", "data"])
assert start_cluster()


def send_traffic(seconds):
    deadline = time.time() + seconds
    while time.time() < deadline:
        send_request("/a", time.time())
        time.sleep(0.01)


for attempt in range(4):
    send_traffic(3)
    with contextlib.suppress(OSError), open("data/filler", "wb", buffering=0) as filler:
        while filler.write(bytes(4096)):
            pass
    send_traffic(25)
    os.remove("data/filler")
    for _ in range(12):
        send_traffic(5)
        replicas = run_shadowtee("shard", "list")
        if replicas.returncode == 0 and "no leader" not in replicas.stdout:
            break
    else:
        exit_with_result(
            False,
            f"attempt {attempt + 1}: no leader 60 s after the space returned\n{replicas.stdout}{replicas.stderr}",
        )
exit_with_result(True, "the log recovered 4 times")
