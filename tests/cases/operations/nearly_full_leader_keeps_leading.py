"""ADMIN-1: a leader whose disk is just above its reserve drops captures as `log_full` and keeps
leading, although both followers have space.

Trigger: one of three log nodes has a smaller disk, and leads. Requests with large bodies fill it.
Expected: "Appends are refused if that affects a majority. A leader with a full disk hands over.
Nothing is lost." So only the appends of the handover's second or two are dropped.
Actual: every large capture is dropped, for as long as ticks take to use up the remainder. log-1
stays the leader, is `ready`, and `status` does not report its disk.
Cause: since 418ba70, `can_store_command` (crates/replication/src/space.rs) refuses a batch that
would cross the reserve, so batches no longer take the disk below it. `place_leader`
(leadership.rs) and `status` still ask `is_disk_full`, which is true only below the reserve.

--control starts with the disk just below its reserve.
--no-filler fills the disk with captures alone, which leaves a random remainder.
"""

import json
import shutil
import sys
import time

from log_cluster import IS_CONTROL, HarnessError, run_test

DISK_BYTES = 32 << 20
RESERVED_BYTES = DISK_BYTES // 8
PADDING_BYTES = 200_000
REMAINDER_BYTES = -50_000 if IS_CONTROL else 150_000
REQUEST_COUNT, RATE = 40, 2
MAX_DROP_COUNT = 3 * RATE
SMALL_NODE_NAME = "log-1"


def check_handover(cluster):
    def get_remainder():
        return shutil.disk_usage(cluster.get_node_directory(SMALL_NODE_NAME)).free - RESERVED_BYTES

    cluster.mount_small_disk(SMALL_NODE_NAME, str(DISK_BYTES))
    cluster.start_all()
    if "--no-filler" in sys.argv:
        while get_remainder() > 2 * PADDING_BYTES:
            cluster.send_requests("earlier", 1, padding_bytes=PADDING_BYTES)
            time.sleep(0.1)
    else:
        # The filler stands for earlier captures, and makes the remainder the same in every run.
        filler_path = cluster.get_node_directory(SMALL_NODE_NAME) / "filler"
        filler_path.write_bytes(bytes(get_remainder() - REMAINDER_BYTES))
    time.sleep(1)
    cluster.send_requests("large", REQUEST_COUNT, rate=RATE, padding_bytes=PADDING_BYTES)
    totals = cluster.wait_for_settlement()
    if totals["copied"] != cluster.request_count:
        raise HarnessError(f"the ledger is {totals}")
    print(cluster.run_command("shard", "list").stdout)
    problems = json.loads(cluster.run_command("status", "--json").stdout)["problems"]
    drop_count = totals["copied"] - totals["saved"]
    return drop_count <= MAX_DROP_COUNT, (
        f"expected at most {MAX_DROP_COUNT} drops of {REQUEST_COUNT} with one small disk; actual "
        f"{totals['dropped']}, {get_remainder()} bytes above the reserve, problems {problems}"
    )


run_test(check_handover, shard_count=1)
