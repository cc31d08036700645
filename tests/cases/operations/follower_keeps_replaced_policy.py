"""OPERATE-3: after `apply` has withdrawn a policy, the follower keeps storing new production
rows under it.

Trigger: a policy keeps the column `customers.note` by mistake, and the operator corrects that
with `apply`.
    default         The mistaken policy replaced a right one, and the operator rolls back to
    that file.
    --kill-switch   The operator uses `apply --disable` first, as anyone does after finding a
    leak, and then applies the fix.
Production then inserts a row. `database.snapshot.min_interval` is 2 s instead of 10 minutes.

Expected: `scan` does not find the value of a row that was inserted after `apply` returned.
After the rollback, the node cuts a generation, because the newest one of the active policy has
no change log to continue.
Actual: the value is in clear in snapshots/.follower and in the change log, and `status` has no
problem. It lasts until the next cut: `interval` (24 h) after the right policy's old generation,
or until `apply --enable`.

Cause: the follower gets the active policy only in `cut_generation`
(crates/shadowtee/src/commands/snapshot/serve.rs:162). `run_step` returns before that while
capturing is disabled (serve.rs:124-126), although the follower keeps running. After a rollback,
`find_cut_reason` (crates/snapshot/src/schedule.rs:52-54) finds the old generation with the same
fingerprint, and sees no reason.

--control applies the fix without the kill switch, and as a policy that the cluster has not had
before."""

import sys
import time

from deployment import IS_CONTROL, ITEM_POLICY, Deployment, run_check, wait_until

USES_KILL_SWITCH = "--kill-switch" in sys.argv and not IS_CONTROL
USES_ROLLBACK = not USES_KILL_SWITCH and not IS_CONTROL
SCHEMA = "CREATE TABLE customers (id serial PRIMARY KEY, note text);"
RIGHT_POLICY = ITEM_POLICY + '[table.customers]\nkeep = ["id"]\n'
MISTAKEN_POLICY = ITEM_POLICY + '[table.customers]\nkeep = ["id", "note"]\n'
SENSITIVE_VALUE = "Mara Quillfeather lives above the bakery"
SETTINGS = {"database.snapshot.method": "follow", "database.snapshot.min_interval": "2s"}


def check_policy_change():
    first_policy = RIGHT_POLICY if USES_ROLLBACK else MISTAKEN_POLICY
    with Deployment(SETTINGS, policy=first_policy, has_database=True, schema=SCHEMA) as deployment:

        def count_generations():
            return len(deployment.read_json("snapshot", "list"))

        def apply_policy(text):
            (deployment.directory / "policy.toml").write_text(text)
            deployment.run_command("apply")

        deployment.start_cluster()
        deployment.start_node("snapshot", "snapshot")
        wait_until(count_generations, "the first generation", 120, 0.5)
        if USES_ROLLBACK:
            apply_policy(MISTAKEN_POLICY)
            wait_until(
                lambda: count_generations() == 2, "the generation of the mistaken policy", 120, 0.5
            )
        if USES_KILL_SWITCH:
            deployment.run_command("apply", "--disable")
        previous_count = count_generations()
        apply_policy(RIGHT_POLICY)
        time.sleep(30)
        deployment.execute_sql(f"INSERT INTO customers (note) VALUES ('{SENSITIVE_VALUE}')")
        time.sleep(5)
        (deployment.directory / "values.txt").write_text(f"{SENSITIVE_VALUE}\n")
        scan = deployment.run_command("scan", "--values", "values.txt")
        print(scan.stdout)
        return (
            scan.returncode == 0,
            "`scan` exits with 0",
            f"`scan` exits with {scan.returncode}; {count_generations() - previous_count} new generations; problems: {deployment.list_problems()}",
        )


run_check(check_policy_change)
