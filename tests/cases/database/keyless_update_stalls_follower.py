"""DATABASE-11: DB-22 ("every production transaction of any size"), DB-16: one bulk UPDATE makes
the follower start over for ever.

Trigger:  a table with REPLICA IDENTITY FULL and no primary key, which the preconditions accept,
and one UPDATE of
          100,000 rows. Production's wal_sender_timeout is shortened to 5 s, so that a small
          table shows it; --default-timeout keeps 60 s and uses a larger table.
Expected: the follower applies the transaction, or diverges and is loaded again. Generations are
cut at each `interval`.
Actual:   production ends the replication connection by timeout, the follower rolls back and
receives the transaction from
          its start, and so on. The slot never advances, and no generation is cut.
Cause:    each change scans the table (crates/database/src/writer/sql.rs:117-121 compares as
text, which no index serves),
          so one 1 MiB batch takes longer than wal_sender_timeout.
          crates/snapshot/src/follower/session.rs:135,146 sends no status while it waits for the
          applier, and applier.rs:64-72 discards the applied parts when it reconnects.
Control:  the table has a primary key.
"""

import sys
import time

from database_cluster import FOLLOW_PARAMETERS, IS_CONTROL, DatabaseCase

USES_DEFAULT = "--default-timeout" in sys.argv
UPDATED_ROW_COUNT = 100_000
ROW_COUNT, OBSERVATION_SECONDS = (200_000, 780) if USES_DEFAULT else (100_000, 240)
case = DatabaseCase(
    schema=f"""
CREATE TABLE order_tags (order_id int {"PRIMARY KEY" if IS_CONTROL else ""}, tag_id int);
ALTER TABLE order_tags REPLICA IDENTITY FULL;
INSERT INTO order_tags SELECT order_id, 1 FROM generate_series(1, {ROW_COUNT}) order_id;
""",
    policy="""
[inbound."GET /health"]
[table.order_tags]
keep = ["order_id", "tag_id"]
""",
    server_parameters={
        **FOLLOW_PARAMETERS,
        **({} if USES_DEFAULT else {"wal_sender_timeout": "5s"}),
    },
    settings={"database.snapshot.interval": '"20s"'},
)


def test_case(cluster):
    if not cluster.has_change_log(cluster.list_generations()[-1]):
        sys.exit("production is not followed")
    cluster.execute_in_production(
        "UPDATE order_tags SET tag_id = 2 WHERE order_id > %s", (ROW_COUNT - UPDATED_ROW_COUNT,)
    )
    last_id, deadline = cluster.list_generations()[-1]["id"], time.monotonic() + OBSERVATION_SECONDS

    def count_new_generations():
        return cluster.list_generations()[-1]["id"] - last_id

    while count_new_generations() < 2 and time.monotonic() < deadline:
        time.sleep(2)
    timeout_count = (cluster.directory / "postgres.log").read_text().count("replication timeout")
    print(cluster.read_shadow_log()[-1500:], cluster.run_command("status"), sep="\n")
    return count_new_generations() >= 2, (
        f"expected: 2 generations within {OBSERVATION_SECONDS} s at an interval of 20 s; actual: "
        f"{count_new_generations()}, and {timeout_count} replication timeouts in production's log"
    )


case.run_test(test_case)
