"""ADMIN-14: `teardown --yes` with a file that lacks `[database]` leaves production's replication
slot without a word, and deletes the only record of it.

Trigger: the snapshot node has followed production. The operator removes `[database]`, which holds
production's URL, and runs `teardown --yes`. Then restores the section, and runs it again.
Expected: it drops the slot, or refuses as it does when production does not answer.
Actual: both exit with 0, the second with "There is nothing to remove." The slot stays, and
production retains WAL up to `max_slot_wal_keep_size`.
Cause: `find_slot` (crates/shadowtee/src/commands/teardown/mod.rs) returns `None` without
`[database]`, although `snapshots/.slot` exists. That file is then deleted.

--control keeps the section.
"""

from deployment import IS_CONTROL, Deployment, run_check, wait_until

SLOT_QUERY = "SELECT slot_name FROM pg_replication_slots"


def check_teardown():
    with Deployment(has_database=True, log_count=1) as deployment:
        deployment.start_cluster()
        deployment.start_node("snapshot", "snapshot")
        wait_until(lambda: deployment.read_json("snapshot", "list"), "a generation")
        wait_until(lambda: deployment.execute_sql(SLOT_QUERY), "the slot")
        for name in reversed(list(deployment.nodes)):
            deployment.stop_node(name)
        if not IS_CONTROL:
            overrides = {"database.source_url": None, "database.addresses": None}
            deployment.write_config(overrides=overrides)
        exit_statuses = [deployment.run_command("teardown", "--yes", is_checked=False).returncode]
        deployment.write_config()
        exit_statuses.append(deployment.run_command("teardown", "--yes").returncode)
        slot_names = deployment.execute_sql(SLOT_QUERY).split()
        return not slot_names, "no slot", f"slots {slot_names}, exit statuses {exit_statuses}"


run_check(check_teardown)
