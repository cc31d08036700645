"""REVIEW-40: snapshots fail where PUBLIC may not execute `pg_terminate_backend`.

Trigger:  production has revoked EXECUTE on `pg_terminate_backend` from PUBLIC. The source role is
          the one of docs/database.md, and nothing waits for a lock.
Expected: `up` creates a generation, as it did before the fix of DATABASE-2, or names the privilege.
Actual:   `up` fails with "the lock monitor has failed". No document lists the privilege.
Cause:    the server checks the privilege whenever lock_conflicts.sql starts, also without a row, and
          crates/snapshot/src/source/lock_monitor.rs then cancels each read that exceeds 50 ms.
Control:  the privilege is not revoked.
"""

from database_cluster import IS_CONTROL, DatabaseCase

REVOCATION = "" if IS_CONTROL else "REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC;"
case = DatabaseCase(
    schema=f"""
CREATE ROLE reader LOGIN REPLICATION BYPASSRLS IN ROLE pg_read_all_data;
CREATE TABLE orders (id int PRIMARY KEY, note text);
INSERT INTO orders SELECT id, 'ring twice' FROM generate_series(1, 300000) id;
{REVOCATION}
""",
    policy='[inbound."GET /health"]\n[table.orders]\nkeep = ["id"]\ntokenize = ["note"]\n',
)


def test_case(cluster):
    path = cluster.directory / "shadowtee.toml"
    prefix = 'source_url = "postgres://'
    path.write_text(path.read_text().replace(f"{prefix}postgres@", f"{prefix}reader@"))
    error_output = cluster.start_shadow()
    outcome = f"it failed: {error_output.strip()[-300:]}" if error_output else "it did"
    return not error_output, f"expected: `up` creates a generation; actual: {outcome}"


case.run_test(test_case, starts_shadow=False)
