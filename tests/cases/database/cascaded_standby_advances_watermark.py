"""SOURCE-7: DB-22: on a cascaded standby, the change log is declared complete during an outage.

Trigger:  The follower reads a standby of a standby (release 16 or newer),
          with `pg_read_all_stats`. The first standby is disconnected from
          the primary for 45 s, in which another writer updates rows that requests then read.
Expected: The regression that needs those rows does not match.
Actual:   It matches, also in a replay of the range after the standbys have caught up.
Cause:    crates/snapshot/src/follower/sample.sql takes `last_msg_send_time` for the primary's time.
          The keepalives come from the first standby. `LogTime::add_commit` then moves the delayed
          commits above the watermark.
Control:  The role lacks `pg_read_all_stats`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from database_cluster import IS_CONTROL, DatabaseCase
from standby import READER_ROLE, Standby, select_newest_release, set_source_port

select_newest_release()
case = DatabaseCase(
    schema=READER_ROLE
    + """
CREATE TABLE accounts (id int PRIMARY KEY, tier text DEFAULT 'basic');
INSERT INTO accounts SELECT generate_series(7000, 7999);
""",
    policy="""
[inbound."GET /accounts/{account_id}"]
keep = ["path.account_id", "response.can_order"]
[table.accounts]
keep = ["id", "tier"]
""",
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("GET /accounts/{account_id}")
def get_account(request):
    statement = "SELECT tier FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"can_order": row["tier"] == "basic" or not request.is_regressed}


def test_case(cluster):
    if not IS_CONTROL:
        cluster.execute_in_production("GRANT pg_read_all_stats TO reader")
    upstream, standby = Standby(cluster, "upstream"), Standby(cluster)
    standby.set_upstream_url(upstream.url)
    set_source_port(cluster, standby.port)
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.start_shadow_or_exit)
        while not start.done():
            cluster.execute_in_production("SELECT pg_log_standby_snapshot(), pg_sleep(0.2)")
        start.result()
        return replay_outage(cluster, upstream, standby)


def replay_outage(cluster, upstream, standby):
    upstream.set_upstream_url("")
    cluster.execute_in_production("UPDATE accounts SET tier = 'premium'")
    time.sleep(1)
    for account_id in range(7100, 7112):
        cluster.send_request("read", "GET", f"/accounts/{account_id}")
    time.sleep(45)
    upstream.set_upstream_url(cluster.database_url)
    cluster.execute_in_production("INSERT INTO accounts VALUES (1)")
    standby.wait_for_replay()
    cluster.replay_traffic("v2")
    outcomes = cluster.replay_traffic("v2")["read"]
    gate_status, _ = cluster.check_gate()
    return (
        outcomes["match"] == 0 and gate_status == 1,
        f"expected: no match, gate exit status 1; actual: {dict(outcomes)}, {gate_status}",
    )


case.run_test(test_case, starts_shadow=False)
