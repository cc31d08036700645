"""ADMIN-24: a row that production has deleted is in the files of every later generation.

Trigger: production erases a customer. The operator then creates a generation, and removes the earlier one.
Expected: `scan --values` finds the value in no generation, since none of them has that row.
Actual: the new generation's heap file has it, and so do the copies on the log nodes and workers. Neither
retention nor `snapshot remove` ends that, because each later generation is a copy of the same pages.
Cause: a generation is an online backup of the follower, with its dead tuples and the free space of its pages.

--control sets `database.snapshot.method = "copy"`.
"""

import time

from deployment import CART_POLICY, IS_CONTROL, SCHEMA, Deployment, run_check, wait_until

ERASED_VALUE = "member-7741-okafor"
TABLE = f"""
CREATE TABLE customers (id int PRIMARY KEY, member_id text);
INSERT INTO customers SELECT id, 'member-' || id FROM generate_series(1, 500) AS id;
INSERT INTO customers VALUES (501, '{ERASED_VALUE}');
"""


def check_erasure():
    with Deployment(
        settings={"database.snapshot.method": "copy" if IS_CONTROL else None},
        policy=CART_POLICY + '[table.customers]\nkeep = ["id", "member_id"]\n',
        has_database=True,
        schema=SCHEMA + TABLE,
    ) as deployment:
        deployment.start_cluster()
        deployment.start_node("snapshot", "snapshot")
        wait_until(lambda: deployment.read_json("snapshot", "list"), "the first generation", 120)
        deployment.execute_sql("DELETE FROM customers WHERE id = 501")
        time.sleep(2)
        directory = deployment.read_json("snapshot", "create")["generation"]["directory"]
        deployment.run_command("snapshot", "remove", "1")
        (deployment.directory / "values.txt").write_text(ERASED_VALUE + "\n")
        result = deployment.run_command("scan", "--values", "values.txt", directory)
        return result.returncode == 0, "no find in the new generation", result.stdout.strip()


run_check(check_erasure)
