"""OPERATE-10: a log node that is started with its former data directory trusts it, and saved
captures are lost silently.

Trigger: log-1's data is moved to another path (stop, copy, change `cluster.data_directory`,
start). The old copy stays. While log-3 is down, log-1 and log-2 save 50 captures. Then both are
restarted, log-1 by mistake with the old file, and log-3 returns before log-2.

Expected: "A replica with an old disk does not vote until all other voters have answered; a
shard stops rather than lose data."
Actual: log-1 votes at once, log-2's entries are overwritten, and 50 saved captures are gone.
`status` has no problem, and `ledger` shows them as in flight.

Cause: the marker in /dev/shm belongs to a directory's path, not to the node
(crates/replication/src/disk.rs:114-116). The old path's marker still matches the old copy, so
crates/replication/src/store/recovery.rs:53 calls it current.

--control puts the same old copy at the new path, where the marker detects it.
"""

import shutil
import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check


def check_stale_directory():
    with Deployment() as deployment:

        def count_captures():
            return len(deployment.read_json_lines("capture", "export"))

        old_directory, new_directory = (
            deployment.directory / name / "log" / "log-1" for name in ("data", "new-data")
        )
        deployment.start_cluster()
        deployment.send_item_requests(50)
        time.sleep(2)
        deployment.stop_node("log-1")
        shutil.copytree(old_directory, new_directory)
        deployment.write_config("moved.toml", {"cluster.data_directory": "new-data"})
        deployment.start_node("log", "log-1", config="moved.toml")
        deployment.wait_until_ready("log", "log-1")
        time.sleep(2)
        deployment.stop_node("log-3")
        deployment.send_item_requests(50)
        if count_captures() != 100:
            raise HarnessError("100 requests are not saved")
        deployment.stop_node("log-1")
        deployment.stop_node("log-2")
        if IS_CONTROL:
            shutil.rmtree(new_directory)
            shutil.copytree(old_directory, new_directory)
        deployment.start_node(
            "log", "log-1", config="moved.toml" if IS_CONTROL else "shadowtee.toml"
        )
        deployment.start_node("log", "log-3")
        time.sleep(8)
        deployment.start_node("log", "log-2")
        time.sleep(10)
        capture_count = count_captures()
        return (
            capture_count == 100,
            "100 captures",
            f"{capture_count}; problems: {deployment.list_problems()}",
        )


run_check(check_stale_directory)
