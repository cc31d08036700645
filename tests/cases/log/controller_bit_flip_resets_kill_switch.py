"""After 1 bit of the only controller's segment changes, `up` must refuse, or keep the run list
and `apply --disable`."""

import glob
import os

from stress_cluster import (
    configure_cluster,
    exit_with_result,
    get_json,
    run_shadowtee,
    start_cluster,
)

configure_cluster('[inbound."GET /a"]')
cluster = start_cluster()
run_shadowtee("run", "stop", "--wait", check=True)
run_shadowtee("apply", "--disable", check=True)
cluster.terminate()
cluster.wait()
path = glob.glob("data/controller/*/*/*.open")[0]
with open(path, "r+b") as file:
    offset = os.path.getsize(path) // 4
    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
if not start_cluster("--no-run"):
    exit_with_result(True, "up refused to start")
status = get_json("status")
exit_with_result(
    not status["is_capture_enabled"] or status["problems"],
    f"is_capture_enabled {status['is_capture_enabled']}, runs {get_json('run', 'list')}, problems {status['problems']}",
)
