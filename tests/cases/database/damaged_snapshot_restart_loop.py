"""A replay on an older generation with a corrupt page must end or be named by `status` within
60 s."""

import glob
import os
import time

from stress_cluster import (
    DATABASE,
    PSQL,
    configure_cluster,
    exit_with_result,
    get_json,
    run_shadowtee,
    send_request,
    start_cluster,
    start_postgres,
)

start_postgres("create table items as select generate_series(1, 100) as id")
configure_cluster(
    '[inbound."GET /a"]',
    f"def build_response(path): return subprocess.run({[*PSQL, 'select count(*) from items']}, capture_output=True).returncode",
    extra_sections=DATABASE,
)
cluster = start_cluster()
for index in range(100):
    send_request("/a", index)
run_shadowtee("run", "stop", "--wait", check=True)
cluster.terminate()
cluster.wait()
for path in glob.glob("data/snapshots/*/data/base/*/*"):
    if (
        os.path.basename(path).isdigit()
        and int(os.path.basename(path)) >= 16384
        and os.path.getsize(path)
    ):
        os.chmod(path, 0o644)
        with open(path, "r+b") as file:
            file.seek(-20, os.SEEK_END)
            file.write(b"UUUU")
assert start_cluster()
run_shadowtee("run", "stop", "--wait", check=True)
run_shadowtee("run", "start", "--range-of", "1", check=True)
time.sleep(60)
ledger, problems = get_json("report")["ledger"], get_json("status")["problems"]
exit_with_result(ledger["pending"] == 0 or problems, f"{ledger}, problems {problems}")
