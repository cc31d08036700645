"""ADMIN-4: `scan` silently skips a directory of shadowtee that is a symbolic link, and exits with
0 although a listed value is stored there.

Trigger: `data/snapshots` is a link to another disk, a layout that `teardown` supports. A policy
keeps a column with a customer's name. The operator runs `scan --values`.
Expected: exit status 1, as without the link.
Actual: "Searched N files, 0 snapshots ... Unmasked values: 0", exit status 0, and no warning.
Cause: `scan_path` (crates/audit/src/scan.rs) and `scan_snapshots` (snapshots.rs) follow no link
below their root, and crates/shadowtee/src/commands/scan.rs passes only `cluster.data_directory`.

--control leaves out the link.
"""

from deployment import CART_POLICY, IS_CONTROL, SCHEMA, Deployment, run_check

PLANTED_VALUE = "Morwenna Quillfeather"
NOTE_SCHEMA = f"""
CREATE TABLE tickets (id int PRIMARY KEY, subject text);
INSERT INTO tickets VALUES (1, 'Refund for {PLANTED_VALUE}');
"""
NOTE_POLICY = '[table.tickets]\nkeep = ["id", "subject"]\n'


def check_scan():
    with Deployment(
        policy=CART_POLICY + NOTE_POLICY, has_database=True, schema=SCHEMA + NOTE_SCHEMA
    ) as deployment:
        directory = deployment.directory
        if not IS_CONTROL:
            for name in ("data", "second-disk"):
                (directory / name).mkdir()
            (directory / "data/snapshots").symlink_to(directory / "second-disk")
        deployment.start_cluster()
        deployment.run_command("snapshot", "create")
        (directory / "values.txt").write_text(f"{PLANTED_VALUE}\n")
        result = deployment.run_command("scan", "--values", "values.txt")
        return (
            result.returncode == 1,
            "exit status 1",
            f"exit status {result.returncode}: {result.stdout.splitlines()[-1]} {result.stderr}",
        )


run_check(check_scan)
