"""LOGBUG-7: after `--trust-disk`, captures that are saved *afterwards* cannot be read.

Trigger: a log with one replica has one corrupt byte in an entry, and refuses to start. The
operator follows the error message, and accepts the loss with `--trust-disk`. New traffic
arrives.
Expected: the entries from the corrupt one on are lost, but every new capture that the ledger
counts as saved is exported.
Actual: the ledger counts them as saved and exits with 0, but they are never indexed, and
`capture export` fails.
Cause: recovery truncates the log (crates/replication/src/store/recovery.rs:75), but the index
keeps its spans for the discarded entries (crates/log/src/server/mod.rs:128,
index/mod.rs:76-110). Its `next_index` is beyond the end of the log, so the indexer skips the
new entries that reuse those indexes (server/indexer.rs:65), and old rows point into them.

--control also deletes the index directory, which the documentation does not ask for.
"""

import shutil
import time

from log_cluster import IS_CONTROL, HarnessError, format_time, run_test, wait_until

NEW_COUNT = 500


def check_new_captures(cluster):
    cluster.start_all()
    cluster.send_requests("old", 3000, rate=150, padding_bytes=500)
    cluster.wait_for_settlement()
    time.sleep(3)
    cluster.stop_node("gateway-1")
    time.sleep(1)
    cluster.stop_node("log-1")
    directory = cluster.get_node_directory("log-1")
    if not list((directory / "shard-0-index").glob("*.span")):
        raise HarnessError("the index has no span")
    with sorted((directory / "shard-0").glob("0*"))[0].open("r+b") as segment:
        segment.seek(200_000)
        byte = segment.read(1)[0]
        segment.seek(200_000)
        segment.write(bytes([byte ^ 1]))
    cluster.start_node("log-1")
    if cluster.processes["log-1"].wait(20) == 0:
        raise HarnessError("the node did not refuse the corrupt entry")
    if IS_CONTROL:
        shutil.rmtree(directory / "shard-0-index")
    cluster.start_node("log-1", "--trust-disk")
    cluster.start_node("gateway-1")
    time.sleep(5)
    start_time = format_time()
    cluster.send_requests("new", NEW_COUNT, rate=250)

    def get_new_saved_count():
        producers = (cluster.get_ledger() or {"producers": {}})["producers"].values()
        return max(
            (it["ledger"]["saved"] for it in producers if it["ledger"]["copied"] == NEW_COUNT),
            default=0,
        )

    wait_until(lambda: get_new_saved_count() == NEW_COUNT, "the new captures to be saved")
    time.sleep(25)
    new_result, request_ids = cluster.export_request_ids("--from", start_time)
    full_result, _ = cluster.export_request_ids()
    return len(request_ids) == NEW_COUNT and full_result.returncode == 0, (
        f"expected {NEW_COUNT} new saved captures in the export; actual {len(request_ids)} (exit status {new_result.returncode}); "
        f"`ledger` exit status {cluster.get_ledger()['exit_status']}; export of everything: exit status {full_result.returncode} "
        f"{full_result.stderr.strip()}"
    )


# An index span is written after a sixteenth of `retention_age`, and after an hour by default.
run_test(
    check_new_captures, log_count=1, shard_count=1, settings={"storage.retention_age": '"160s"'}
)
