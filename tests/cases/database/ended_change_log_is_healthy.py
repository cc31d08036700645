"""ENDURANCE-2: a change of the schema ends the change log for `min_interval`, and `status` has no problem.

Trigger:  Production renames a column of a table that no route uses, and inserts a row. It does so
          again after the next generation.
Expected: The first time, a generation with a change log follows at once. The second reload waits for
          `min_interval`, and `status` says that the change log has ended.
Actual:   No generation for 10 minutes, and no problem.
Cause:    `find_cut_reason` (crates/snapshot/src/schedule.rs) counted `min_interval` from the newest
          generation, and the snapshot node only logged the divergence.
Control:  Production adds a partition for each row instead, so no generation and no problem is expected.
"""

import contextlib
import time

from node_cluster import IS_CONTROL_RUN, Cluster, HarnessError, wait_until
from state_loss import create_case

case = create_case({})
case.schema += """
CREATE TABLE notes (id int PRIMARY KEY, text_0 text) PARTITION BY RANGE (id);
CREATE TABLE notes_0 PARTITION OF notes FOR VALUES FROM (0) TO (10);
"""
case.policy += '[table.notes]\nkeep = ["id"]\n'
TIMEOUT_SECONDS = 5 if IS_CONTROL_RUN else 120


def add_note(cluster: Cluster, number: int) -> None:
    bounds = f"FROM ({10 * number}) TO ({10 * number + 10})"
    cluster.execute_sql(f"CREATE TABLE notes_{number} PARTITION OF notes FOR VALUES {bounds}")
    if not IS_CONTROL_RUN:
        cluster.execute_sql(f"ALTER TABLE notes RENAME text_{number - 1} TO text_{number}")
    cluster.execute_sql(f"INSERT INTO notes VALUES ({10 * number})")


def is_end_reported(cluster: Cluster) -> bool:
    return "the change log has ended" in cluster.call_command("status").stdout


def test_case(cluster: Cluster) -> tuple[object, object]:
    add_note(cluster, 1)
    with contextlib.suppress(HarnessError):
        wait_until(lambda: len(cluster.list_generations()) > 1, "a reload", TIMEOUT_SECONDS, 0.3)
    cluster.start_run()
    cluster.execute_sql("UPDATE accounts SET balance = 33 WHERE id = 7100")
    time.sleep(1)
    cluster.send_request("read", "GET", "/accounts/7100")
    outcomes = dict(cluster.finish_run()["read"])
    reports = [is_end_reported(cluster)]
    add_note(cluster, 2)
    with contextlib.suppress(HarnessError):
        wait_until(lambda: is_end_reported(cluster), "the problem", TIMEOUT_SECONDS, 0.3)
    reports.append(is_end_reported(cluster))
    expected = ({"match": 1}, [False, not IS_CONTROL_RUN], 1 if IS_CONTROL_RUN else 2)
    return expected, (outcomes, reports, len(cluster.list_generations()))


case.run_test(test_case)
