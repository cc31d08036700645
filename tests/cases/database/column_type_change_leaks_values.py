"""DATABASE-1: after production changes a column's type, the follower lets its values through
unmasked.

Trigger:  production widens `house_number` from int to text, and then stores an address there
before the follower's next
          schema check (every 5 minutes). With --restart, the snapshot node is stopped by
          SIGTERM, production stores an address in a text column and later narrows that column
          to int, and the node starts again.
Expected: the address is in no file under the data directory.
Actual:   it is in the snapshot node's log, verbatim ("invalid input syntax for type integer:
..."). With --restart it is
          stored in the change log and in the follower's files.
Cause:    crates/snapshot/src/follower/changes.rs:69-74 compares only the names of a change's
columns, not their types
          (Field::type_name), so text is masked as a number. Tokenizer::write_number
          (crates/masking/src/token/mod.rs:94) replaces only the first run of digits, and copies
          the rest. The server's error quotes the value, and generator.rs:147 logs it. After a
          restart, follower/mod.rs:149,165 applies the new types to the old WAL. Columns that
          were boolean or a date pass all text in the same way.
Control:  the column is text throughout.
"""

import os
import sys
import time
from pathlib import Path

from cluster import wait_until
from database_cluster import IS_CONTROL, DatabaseCase

IS_RESTARTED = "--restart" in sys.argv
STREET = "Quartermaine Crescent, Zebediah House"
INITIAL_TYPE = "text" if IS_CONTROL or IS_RESTARTED else "int"
case = DatabaseCase(
    schema=f"""
CREATE TABLE addresses (id int PRIMARY KEY, house_number {INITIAL_TYPE});
INSERT INTO addresses VALUES (1, '12');
""",
    policy="""
[inbound."GET /health"]
[table.addresses]
keep = ["id"]
tokenize = ["house_number"]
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
    insertion = f"INSERT INTO addresses VALUES (2, '14b {STREET}')"
    if IS_RESTARTED:
        cluster.stop_shadow()
        cluster.execute_in_production(insertion)
        if not IS_CONTROL:
            cluster.execute_in_production(
                r"ALTER TABLE addresses ALTER house_number TYPE int USING substring(house_number FROM '\d+')::int"
            )
        if error_output := cluster.start_shadow():
            sys.exit(f"the second start failed: {error_output}")
    else:
        cluster.execute_in_production("ALTER TABLE addresses ALTER house_number TYPE text")
        cluster.execute_in_production(insertion)
    [(position,)] = cluster.execute_in_production("SELECT pg_current_wal_lsn()")
    query = "SELECT slot_name FROM pg_replication_slots WHERE confirmed_flush_lsn < %s"
    wait_until(
        lambda: not cluster.execute_in_production(query, (position,)),
        "the follower to consume the row",
        60,
    )
    time.sleep(1)
    print(
        "".join(line for line in cluster.read_shadow_log().splitlines(True) if STREET in line),
        end="",
    )
    paths = list_leaking_files(cluster)
    return not paths, f"expected: the address in no file; actual: it is in {paths}"


case.run_test(test_case)
