"""REVIEW-35 (variant of DATABASE-1): a type that changes under its name lets values through the
follower unmasked.

Trigger:  production changes an attribute of a composite type from int to text. PostgreSQL refuses
          ALTER ATTRIBUTE for a type in use, so the migration drops and adds the attribute. With
          --domain, it replaces a domain over int by one over text that has the same name.
          Production then stores an address before the follower's next schema check.
Expected: the address is in no file under the data directory.
Actual:   it is in the snapshot node's log, verbatim.
Cause:    `has_columns_of` (crates/snapshot/src/follower/changes.rs) compares only the names of the
          types. `Tokenizer::write_number` (crates/masking/src/token/mod.rs:108) still copies all
          that follows the first digits, and the server's error quotes the value.
Control:  the attribute, or the domain, is text throughout.
"""

import os
import sys
import time
from pathlib import Path

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase

STREET = "Quartermaine Crescent"
INITIAL_TYPE = "text" if IS_CONTROL else "int"
if "--domain" in sys.argv:
    DEFINITION, VALUE = f"CREATE DOMAIN house AS {INITIAL_TYPE}", f"'14b {STREET}'"
    MIGRATION = (
        "ALTER DOMAIN house RENAME TO old_house; CREATE DOMAIN house AS text; "
        "ALTER TABLE addresses ALTER house TYPE house; DROP DOMAIN old_house"
    )
else:
    DEFINITION = f"CREATE TYPE house AS (town text, number {INITIAL_TYPE})"
    VALUE = f"ROW('Leith', '14b {STREET}')"
    MIGRATION = "ALTER TYPE house DROP ATTRIBUTE number, ADD ATTRIBUTE number text"
case = DatabaseCase(
    schema=f"{DEFINITION}; CREATE TABLE addresses (id int PRIMARY KEY, house house);",
    policy="""
[inbound."GET /health"]
[table.addresses]
keep = ["id"]
tokenize = ["house"]
""",
)


def list_leaking_files(cluster):
    paths = []
    for directory, _, names in os.walk(cluster.directory / "data"):
        for path in (os.path.join(directory, name) for name in names):
            try:
                if os.path.isfile(path) and STREET.encode() in Path(path).read_bytes():
                    paths.append(os.path.relpath(path, cluster.directory))
            except FileNotFoundError:
                pass
    return paths


def test_case(cluster):
    if not cluster.has_change_log(cluster.list_generations()[-1]):
        sys.exit("production is not followed")
    cluster.execute_in_production(MIGRATION)
    cluster.execute_in_production(f"INSERT INTO addresses VALUES (2, {VALUE})")
    [(position,)] = cluster.execute_in_production("SELECT pg_current_wal_lsn()")
    query = "SELECT slot_name FROM pg_replication_slots WHERE confirmed_flush_lsn < %s"
    wait_until(
        lambda: not cluster.execute_in_production(query, (position,)),
        "the follower to consume the row",
        60,
    )
    time.sleep(1)
    print(*(line for line in cluster.read_shadow_log().splitlines() if STREET in line))
    paths = list_leaking_files(cluster)
    return not paths, f"expected: the address in no file; actual: it is in {paths}"


case.run_test(test_case)
