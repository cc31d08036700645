"""TOOL-13: `setup` drafts `keep` for voucher codes, a password among settings, and user names,
as data of "a table that is not about people".

Trigger: three tables without foreign keys and with neutral names. `scan` then finds the values
in the snapshot.
Control: each table also has a column `user_id`.
Cause: audit/src/suggest/tables.rs `is_reference_data` keeps a `code` or `value` column of such
a table if its values look like a program's codes. A unique constraint does not count against
it, and `smtp_pw` is not a sensitive key."""

from deployment import IS_CONTROL, Deployment, run_check
from sampling import run_setup, send_get_request

EXTRA_COLUMN = ", user_id int" if IS_CONTROL else ""
VALUES = {
    "vouchers.code": "ZXKVBNMP",
    "settings.value": "correcthorse",
    "filters.value": "jane_doe",
}
SCHEMA = f"""
CREATE TABLE vouchers (id serial PRIMARY KEY, code text UNIQUE, amount int{EXTRA_COLUMN});
INSERT INTO vouchers (code, amount) VALUES ('ZXKVBNMP', 50), ('HTRWQMCD', 100);
CREATE TABLE settings (id serial PRIMARY KEY, key text, value text{EXTRA_COLUMN});
INSERT INTO settings (key, value) VALUES ('smtp_pw', 'correcthorse'), ('theme', 'dark');
CREATE TABLE filters (id serial PRIMARY KEY, kind text, value text{EXTRA_COLUMN});
INSERT INTO filters (kind, value) VALUES ('blocked', 'jane_doe'), ('blocked', 'john_roe');
"""


def check_snapshot():
    with Deployment(
        {"worker.worker-1": None}, policy="\n", log_count=1, has_database=True, schema=SCHEMA
    ) as deployment:
        deployment.start_production()
        run_setup(
            deployment,
            lambda: [
                send_get_request(deployment.get_port("gateway"), f"/items/{index}", {})
                for index in range(10)
            ],
        )
        deployment.start_node("log", "log-1")
        deployment.start_node("controller", "controller-1")
        deployment.run_command("apply")
        deployment.run_command("snapshot", "create")
        stored_columns = []
        for column, value in VALUES.items():
            (deployment.directory / "planted.txt").write_text(value + "\n")
            stored_columns += [column] * deployment.run_command(
                "scan", "--values", "planted.txt", "data/snapshots"
            ).returncode
        return not stored_columns, "no planted value in the snapshot", stored_columns


run_check(check_snapshot)
