"""LOGBUG-15: with little traffic, expired captures and dictionaries stay on disk far beyond
`retention_age`.

Trigger: `retention_age` is 20 s, and `retention_bytes` has its default. 1,500 requests with one
kept value are saved, and a dictionary is trained on them. Then the cluster is idle. Set
WAIT_SECONDS=960 to exceed the 15 minutes that LOG-19 allows.
Expected: the value is in no file of the log nodes.
Actual: `capture export` returns nothing, but every replica's first segment still has every
record and the dictionary.
Cause: only sealed segments are deleted (crates/replication/src/store/archive.rs:163), and a
segment is sealed only by size, at 64 MiB (store/writer.rs:120,
crates/log/src/server/mod.rs:215). An idle shard takes days to write that much.

--control sets `retention_bytes` to 1 MiB, which makes segments of 64 KiB.
"""

import http
import json
import os
import time

from log_cluster import IS_CONTROL, HarnessError, poll_until, run_test, wait_until

WAIT_SECONDS = int(os.environ.get("WAIT_SECONDS", 120))
KEPT_VALUE = "ring twice and leave it behind the green gate"


def list_files_with_value(cluster):
    def has_value(path):
        try:
            return KEPT_VALUE.encode() in path.read_bytes()
        except OSError:
            return False

    return [
        str(path.relative_to(cluster.directory))
        for path in sorted((cluster.directory / "data/log").rglob("*"))
        if has_value(path)
    ]


def check_files(cluster):
    cluster.start_all()
    connection = http.client.HTTPConnection("127.0.0.1", 8001)
    for index in range(1500):
        connection.request(
            "POST",
            "/items",
            json.dumps({"index": index, "hint": KEPT_VALUE}),
            {"content-type": "application/json"},
        )
        connection.getresponse().read()
    if not poll_until(lambda: list_files_with_value(cluster), 15):
        raise HarnessError("the kept value is in no file")
    wait_until(lambda: not cluster.export_request_ids()[1], "retention to purge the captures")
    start_time = time.monotonic()
    poll_until(lambda: not list_files_with_value(cluster), WAIT_SECONDS)
    paths = list_files_with_value(cluster)
    return (
        not paths,
        f"expected the value in no file; actual {time.monotonic() - start_time:.0f} s after the purge: {paths}",
    )


run_test(
    check_files,
    shard_count=1,
    settings={
        "storage.retention_age": '"20s"',
        "storage.retention_bytes": '"1MiB"' if IS_CONTROL else None,
    },
)
