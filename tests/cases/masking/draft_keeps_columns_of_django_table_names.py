"""USER-11: `policy suggest` misses sensitive tables that have Django's default names, or a
sensitive schema.

Trigger: Django names the table of the model `MedicalRecord` `clinic_medicalrecord`, without
separators. The tables here are `clinic_medicalrecord`, `accounts_usersession` (its key is the
bearer token), `order_shippingaddress` (as in django-oscar), and `records` in the schema
`medical`.
Expected: their columns are tokenized, as they are in `clinic_medical_record`,
`accounts_user_session`, `order_shipping_address` and `medical_records`, or `policy check`
objects.
Actual: the draft keeps the diagnosis, the session token and the address's state, `policy check`
reports no error or warning, and `scan` finds all four values in the snapshot.
Cause: `restrict_by_table` (crates/audit/src/suggest/tables.rs:109-112) classifies only
`table.name.name`, and `classify_key` (crates/masking/src/sensitivity.rs) matches whole words,
so `medicalrecord` is unknown. crates/audit/src/check/kept.rs does the same.
--control: the names have underscores.
"""

import re

from cluster import IS_CONTROL
from drafted_policy import start_with_draft
from user_cluster import Case, exit_with_result

SEPARATOR = "_" if IS_CONTROL else ""
# For each table: its sensitive column, and that column's value.
TABLES = {
    f"clinic_medical{SEPARATOR}record": ("category", "schizophrenia"),
    f"accounts_user{SEPARATOR}session": ("id", "9f2c7a1be4d04c6f8a3b5e7d1c0f9a62"),
    f"order_shipping{SEPARATOR}address": ("state", "Clackmannanshire"),
    f"medical{SEPARATOR or '.'}records": ("category", "leukaemia"),
}
case = Case(
    policy="",
    schema="CREATE SCHEMA medical;"
    + "".join(
        f"CREATE TABLE {table} ({column} text PRIMARY KEY, user_id int); INSERT INTO {table} VALUES ('{value}', 7);"
        for table, (column, value) in TABLES.items()
    ),
)


def test_case(cluster):
    start_with_draft(cluster, "--database")
    (cluster.directory / "values.txt").write_text(
        "".join(value + "\n" for _, value in TABLES.values())
    )
    line_numbers = set(
        re.findall(
            r"the value on line (\d+)", cluster.run_command("scan", "--values", "values.txt")
        )
    )
    exit_with_result(
        [], [table for number, table in enumerate(TABLES, 1) if str(number) in line_numbers]
    )


case.run_test(test_case, starts_shadow=False)
