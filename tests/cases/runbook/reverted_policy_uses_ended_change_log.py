"""OPERATOR-12: after a policy is reverted, a run starts on its old generation, and `status` hides the ended log.

Trigger:  The operator applies another policy, and later the first one again, and starts a run once `status`
          is healthy. A slow materialized view stands for a large database. Another writer has closed
          accounts, and v2 wrongly gives a closed account a bonus.
Expected: As after any change of the policy, `run start` is refused until there is a new generation, or
          `status` reports the ended change log (DB-13). No request matches.
Actual:   `status` is healthy during the reload. The run uses generation 1, which lacks every change since
          the first `apply`. Each request matches, and the gate passes.
Cause:    `State::start_run` (crates/controller/src/state/runs.rs) accepts a generation of an earlier period
          of the fingerprint. `Generator::discard_if_replaced` sets no `divergence_cause`.
Control:  The operator runs `snapshot create` before `run start`, as docs/masking.md says.

It needs psycopg2.
"""

import time

from node_cluster import IS_CONTROL_RUN, Case, Cluster, Request, wait_until

ACCOUNT_IDS = range(7100, 7112)
POLICY = """
inbound."GET /accounts/{account_id}/bonus".keep = ["path.account_id", "response.bonus"]
table.accounts.keep = ["id", "closed_at"]
"""

case = Case(
    schema="""
    CREATE TABLE accounts (id int PRIMARY KEY, closed_at timestamptz);
    INSERT INTO accounts SELECT generate_series(7000, 7999);
    CREATE MATERIALIZED VIEW statistics AS SELECT pg_sleep(6)::text AS total;
    """,
    policy=POLICY,
)


@case.add_route("GET /accounts/{account_id}/bonus")
def get_bonus(request: Request) -> dict[str, int]:
    statement = "SELECT closed_at FROM accounts WHERE id = %s"
    [row] = request.execute_sql(statement, request.path_parameters["account_id"])
    return {"bonus": 50 if row["closed_at"] and request.is_regressed else 0}


def apply_policy(cluster: Cluster, text: str) -> None:
    (cluster.directory / "policy.toml").write_text(text)
    cluster.run_command("apply")


def check_revert(cluster: Cluster) -> tuple[object, object]:
    apply_policy(cluster, POLICY.replace(', "closed_at"', ""))
    wait_until(lambda: len(cluster.list_generations()) == 2, "the second generation", 60, 0.5)
    cluster.execute_sql("UPDATE accounts SET closed_at = now()")
    apply_policy(cluster, POLICY)
    if IS_CONTROL_RUN:
        cluster.run_command("snapshot", "create")
    time.sleep(2)
    wait_until(lambda: cluster.call_command("status").returncode == 0, "a healthy `status`", 60, 1)
    print(f"`status` is healthy with {len(cluster.list_generations())} generations")
    wait_until(lambda: cluster.call_command("run", "start").returncode == 0, "`run start`", 60, 1)
    for account_id in ACCOUNT_IDS:
        cluster.send_request("closed", "GET", f"/accounts/{account_id}/bonus")
    outcomes = cluster.finish_run()
    print(cluster.read_node_output("snapshot"))
    print(f"the gate exits with {cluster.check_gate()}")
    return {"mismatch": len(ACCOUNT_IDS)}, dict(outcomes["closed"])


case.run_test(check_revert)
