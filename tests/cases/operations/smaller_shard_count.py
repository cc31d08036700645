"""OPERATE-5: a controller or command line with too small a `cluster.shard_count` silently
ignores the other shards.

Trigger: the log has 4 shards. The file of the command line, and then of a restarted controller,
lacks `cluster.shard_count`, whose default is 2. Only log nodes check the setting.

Expected: an error that names cluster.shard_count, or the same results as with the right file.
Actual: `capture export` writes a quarter of the captures and exits with 0. With the controller,
`status` has no problem, the report of a finished run loses the verdicts of shards 2 and 3 from
both `copied` and `compared`, and `report --check` passes a candidate that it failed before.

Cause: crates/log/src/client/mod.rs takes the shard map from the local file, and nothing
compares it with the log's: crates/controller/src/lib.rs:137-139 (`read_shards`),
crates/controller/src/report.rs:14-23,
crates/shadowtee/src/commands/capture.rs:79-85. The only check is
crates/log/src/server/mod.rs:179.

--control gives both the right shard count.
"""

import time

from deployment import IS_CONTROL, Deployment, HarnessError, run_check

SESSION_COUNT = 200


def check_shard_count():
    with Deployment({"cluster.shard_count": 4}) as deployment:
        deployment.start_cluster()
        deployment.run_command("run", "start", "--candidate", "v2")
        for index in range(SESSION_COUNT):
            deployment.send_request("GET", "/items/1", f"customer{index}")
        slots = [capture["slot"] for capture in deployment.read_json_lines("capture", "export")]
        if len(slots) != SESSION_COUNT:
            raise HarnessError(f"{len(slots)} of {SESSION_COUNT} requests are saved")
        # The customer with the highest slot is in shard 3, and is the only one to request the item
        # that v2 prices wrongly.
        for _ in range(3):
            deployment.send_request("GET", "/items/13", f"customer{slots.index(max(slots))}")
        deployment.run_command("run", "stop", "--wait")
        if deployment.run_command("report", "--check").returncode != 1:
            raise HarnessError("the gate does not fail with the right configuration")

        deployment.write_config("other.toml", {} if IS_CONTROL else {"cluster.shard_count": None})
        export = deployment.run_command(
            "capture", "export", "--config", "other.toml", is_checked=False
        )
        export_count = len(export.stdout.splitlines())
        deployment.stop_node("controller-1")
        deployment.start_node("controller", "controller-1", config="other.toml")
        time.sleep(8)
        problems = deployment.list_problems()
        gate = deployment.run_command("report", "--check", is_checked=False)
        print(gate.stdout)
        is_correct = gate.returncode != 0 and (
            export.returncode != 0 or export_count == SESSION_COUNT + 3
        )
        return (
            is_correct,
            f"an error, or {SESSION_COUNT + 3} exported captures and a failed gate",
            f"{export_count} exported with exit status {export.returncode}; `report --check` exits with {gate.returncode}; problems: {problems}",
        )


run_check(check_shard_count)
