"""A failed write to standard error (ENOSPC, EPIPE) must not end a node. This uses the gateway
and a closed pipe."""

import os
import subprocess
import time

from stress_cluster import (
    PORT,
    SHADOWTEE,
    exit_with_result,
)

port = PORT
read_end, write_end = os.pipe()
os.close(read_end)
gateway = subprocess.Popen(
    [
        SHADOWTEE,
        "gateway",
        "--listen",
        f"127.0.0.1:{port}",
        "--upstream",
        f"http://127.0.0.1:{port + 1}",
    ],
    stderr=write_end,
)
time.sleep(3)
exit_status = gateway.poll()
gateway.kill()
exit_with_result(exit_status is None, f"the gateway's exit status is {exit_status}")
