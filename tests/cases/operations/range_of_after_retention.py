"""OPERATE-4: a replay of a range that retention has partly purged reports no drop, and passes
the gate.

Trigger: run 1 finds a regression among its first requests. Retention then purges that part of
the log. The operator replays the range against a "fix" that is the same program: `run start
--range-of 1 --candidate v2 --wait`, then `report --check`. `retention_age` is 60 s instead of 8
days, and `idle_timeout` 5 s instead of 30 minutes.

Expected: "`--range-of` replays the same captures". So the command is refused, or the purged
requests count as `retention_expired` and the gate fails for its coverage.
Actual: run 2 has the same From and To as run 1, but `copied` is only the retained requests,
`dropped` is 0, no line mentions retention, and `report --check` exits with 0.

Cause: `open_run` (crates/log/src/state/runs.rs:116-122) moves the cursor to `purged_through`
with `purged_count: 0`, and `start_run` (crates/controller/src/state/runs.rs:35-90) does not
compare the start with `purged_through`.

--control keeps the default retention.
"""

import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check, wait_until


def check_range_of():
    with Deployment(
        {"replay.idle_timeout": "5s", "storage.retention_age": None if IS_CONTROL else "60s"}
    ) as deployment:
        deployment.start_cluster()
        deployment.run_command("run", "start", "--candidate", "v2")
        deployment.send_item_requests(100)
        deployment.send_item_requests(20, item_id=13)
        last_early_timestamp = deployment.read_json_lines("capture", "export")[-1]["timestamp"]
        time.sleep(40)
        deployment.send_item_requests(30)
        deployment.run_command("run", "stop", "--wait")
        if deployment.run_command("report", "--check").returncode != 1:
            raise HarnessError("the gate of run 1 does not fail")
        if not IS_CONTROL:
            wait_until(
                lambda: (
                    deployment.read_json("status")["shards"][0]["purged_through"]
                    >= last_early_timestamp
                ),
                "the purge",
                120,
                0.5,
            )
        start = deployment.run_command(
            "run", "start", "--range-of", "1", "--candidate", "v2", "--wait", is_checked=False
        )
        if start.returncode != 0:
            return (
                "retention" in start.stderr or "purged" in start.stderr,
                "a refusal that names retention",
                start.stderr.strip(),
            )
        gate = deployment.run_command("report", "--check")
        print(gate.stdout)
        ledgers = [deployment.read_json("report", "--run", run_id)["ledger"] for run_id in (1, 2)]
        return (
            gate.returncode == 1,
            f"a refusal, or a failed gate and copied = {ledgers[0]['copied']}",
            f"`report --check` exits with {gate.returncode}; copied = {ledgers[1]['copied']}, dropped = {ledgers[1]['dropped']}",
        )


run_check(check_range_of)
