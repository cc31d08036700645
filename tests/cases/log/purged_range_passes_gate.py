"""LOGBUG-4: a replay of a range that retention has partly purged hides the purged captures.

Trigger: run 1 covers 900 early and 100 late requests. Retention purges the early ones. `run
start --range-of 1` follows.
Expected: the command refuses, or run 2 counts 900 `retention_expired`, so that its gate fails
with 10% compared.
Actual: run 2 shows the whole range with copied = 100 and no drop, prints no warning, and its
gate passes.
Cause: `open_run` starts the cursor at `purged_through` with `purged_count = 0`
(crates/log/src/state/runs.rs:116-123), and `start_run` does not compare the start with
`purged_through` (crates/controller/src/state/runs.rs:35-90).

--control keeps the default retention.
"""

import json
import time

from log_cluster import IS_CONTROL, run_test, wait_until

EARLY_COUNT, LATE_COUNT = 900, 100


def check_replay(cluster):
    cluster.start_all()
    cluster.run_command("run", "start", must_succeed=True)
    cluster.send_requests("early", EARLY_COUNT)
    time.sleep(25)
    cluster.send_requests("late", LATE_COUNT)
    cluster.run_command("run", "stop", "--wait", must_succeed=True)
    if not IS_CONTROL:
        wait_until(
            lambda: len(cluster.export_request_ids()[1]) == LATE_COUNT,
            "retention to purge the early captures",
        )
    result = cluster.run_command("run", "start", "--range-of", "1", "--wait")
    if result.returncode == 2:
        return True, f"expected a refusal or `retention_expired`; actual: {result.stderr.strip()}"
    ledger = json.loads(cluster.run_command("report", "--json", must_succeed=True).stdout)["ledger"]
    gate = cluster.run_command("report", "--check")
    print(
        result.stderr,
        *(
            line
            for line in gate.stdout.splitlines()
            if any(word in line for word in ("captures", "retention", "gate"))
        ),
        sep="\n",
    )
    is_complete = ledger["compared"] == EARLY_COUNT + LATE_COUNT
    return is_complete or gate.returncode == 1, (
        f"expected copied {EARLY_COUNT + LATE_COUNT}, and gate exit status 1 unless all are compared; actual copied {ledger['copied']}, "
        f"compared {ledger['compared']}, dropped {ledger['dropped']}, gate exit status {gate.returncode}"
    )


# As with the defaults (30 minutes and 8 days), `idle_timeout` is much shorter than the retained
# period.
run_test(
    check_replay,
    has_worker=True,
    settings={
        "replay.idle_timeout": '"3s"',
        "storage.retention_age": None if IS_CONTROL else '"32s"',
    },
)
