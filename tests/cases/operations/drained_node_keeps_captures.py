"""OPERATE-19: a drained log node keeps its open segment, with up to 64 MiB of captures for each
shard.

Trigger: `shard rebalance --drain log-2` while log-2 is up, and stays up.

Expected: "A removed replica deletes its segments."
Actual: 40 s later its segment is still there with every capture. No retention applies to it any
more.

Cause: `release_entries` (crates/replication/src/supervisor.rs:154-156) rounds the purge down to
the start of the open segment, so `evict_segments` (crates/replication/src/store/mod.rs:230-234)
returns without deleting it.

--control does not drain, and checks that the node's segment is found.
"""

import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check


def check_drain():
    with Deployment() as deployment:
        deployment.start_cluster()
        deployment.send_item_requests(500)
        deployment.read_json_lines("capture", "export")

        def paths():
            return [
                path
                for path in (deployment.directory / "data/log/log-2/shard-0").iterdir()
                if path.suffix in (".open", ".segment")
            ]

        stored_bytes = sum(path.stat().st_size for path in paths())
        if IS_CONTROL:
            return stored_bytes > 0, "a member has segments", f"{stored_bytes} bytes"
        deployment.add_node("log", "log-4")
        deployment.write_config()
        deployment.start_node("log", "log-4")
        time.sleep(2)
        if deployment.run_command("shard", "rebalance", "--drain", "log-2").returncode != 0:
            raise HarnessError("`shard rebalance` has failed")
        time.sleep(40)
        remaining_bytes = sum(path.stat().st_size for path in paths())
        return (
            remaining_bytes < stored_bytes / 10,
            f"log-2 has deleted its {stored_bytes} bytes of segments",
            f"{remaining_bytes} bytes remain",
        )


run_check(check_drain)
