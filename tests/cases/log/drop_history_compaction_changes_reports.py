"""LOGBUG-13: under steady drops, the ledgers of finished runs grow without any fault. Takes 7
to 15 minutes.

Trigger: a small share of the traffic is dropped all the time (here an undeclared route). Ten
short runs finish. Traffic continues until the controller has more than 8,192 samples of the
drop counts: 35 minutes at its usual 4 samples a second. To shorten that, the script repeats
`run stop` on a finished run, because every command makes the controller take a sample.
Expected: the report of a finished run never changes.
Actual: its `copied` and `dropped` grow.
Cause: `DropHistory::record` merges adjacent samples beyond 8,192
(crates/controller/src/state/drop_history.rs:23-29), also across a run's start or end, and a
report recomputes the drops from the history (crates/controller/src/report.rs:30). After a week
of steady drops, a sample covers over 70 s.

--control stops the drops once the runs have finished.
"""

import json
import os
import threading
import time

from log_cluster import IS_CONTROL, format_time, print_progress, run_test

RUN_COUNT = 10
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 900))


def get_drop_counts(cluster):
    reports = (
        cluster.run_command("report", "--run", str(run + 1), "--json", must_succeed=True).stdout
        for run in range(RUN_COUNT)
    )
    return [sum(json.loads(report)["ledger"]["dropped"].values()) for report in reports]


def check_reports(cluster):
    cluster.start_all()
    has_stopped, is_finished = threading.Event(), threading.Event()

    def send_dropped_requests():
        while not has_stopped.is_set():
            cluster.send_requests("dropped", 50, rate=50, path="/undeclared")

    def repeat_command():
        while not is_finished.is_set():
            cluster.run_command("run", "stop", "1")

    sender = threading.Thread(target=send_dropped_requests, daemon=True)
    sender.start()
    for run_index in range(RUN_COUNT):
        start_time = format_time()
        cluster.send_requests("saved", 20, rate=20)
        cluster.run_command(
            "run", "start", "--from", start_time, "--to", format_time(), "--wait", must_succeed=True
        )
        if run_index == 0:
            threading.Thread(target=repeat_command, daemon=True).start()
    time.sleep(5)
    if IS_CONTROL:
        has_stopped.set()
    expected = actual = get_drop_counts(cluster)
    start_time = time.monotonic()
    while actual == expected and time.monotonic() < start_time + TIMEOUT_SECONDS:
        time.sleep(30)
        actual = get_drop_counts(cluster)
        print_progress(actual)
    has_stopped.set()
    is_finished.set()
    sender.join()
    return (
        actual == expected,
        f"expected drops of the finished runs {expected}; actual {actual} after {time.monotonic() - start_time:.0f} s",
    )


run_test(
    check_reports,
    has_worker=True,
    shard_count=1,
    log_count=1,
    settings={"storage.closing_lag": '"500ms"'},
)
