"""CONNECT-22: a request that Envoy answers by configuration is not a lost copy.

Trigger: Envoy has a `direct_response` route (robots.txt, a health check) or a `redirect` route.
Each of 20 sessions requests it once, and then requests /total, which v2 computes wrongly.
Production is healthy, and no user disconnects.
Expected: no drop; production's version passes the gate; v2 gets 20
mismatches.
Actual: 20 `aborted` drops; production's version fails the gate; v2 gets 20 `session_gap`.
Cause: crates/envoy-module/src/filter.rs:151-159 turns every other local reply into
`Failure::ConnectFailed`, which crates/tee/src/producer/copy.rs:244-247 drops as `aborted`, with
a gap in the session.

--control does not request that route.
"""

import collections
import json

from cluster import Case
from cluster_fixture import (
    IS_CONTROL,
    get_gate_status,
    remove_builtin_proxies,
    run_case,
    start_envoy,
)

case = Case(
    policy="""
[inbound."GET /total"]
keep = ["response.total"]
"""
)
remove_builtin_proxies()


@case.add_route("GET /total")
def get_total(request):
    return {"total": 1300 if request.is_regressed else 1250}


def test_case(cluster):
    start_envoy(
        cluster,
        [
            {
                "match": {"path": "/robots.txt"},
                "direct_response": {"status": 200, "body": {"inline_string": "User-agent: *"}},
            }
        ],
    )
    for index in range(20):
        if not IS_CONTROL:
            assert (
                cluster.send_request("robots", "GET", "/robots.txt", session=f"user{index}").status
                == 200
            )
        assert cluster.send_request("total", "GET", "/total", session=f"user{index}").status == 200
    assert cluster.replay_traffic("v1")["total"] == {"match": 20}
    gate_status, drop_counts = get_gate_status(cluster), cluster.get_ledger()["cluster"]["dropped"]
    cluster.run_command("run", "start", "--range-of", "1", "--candidate", "v2", "--wait")
    verdicts = map(json.loads, cluster.run_command("report", "--format", "jsonl").splitlines())
    verdict_counts = dict(
        collections.Counter(verdict.get("reason") or verdict["verdict"] for verdict in verdicts)
    )
    actual = f"drops {drop_counts}, gate exit status {gate_status} for v1, {verdict_counts} for v2"
    return (
        gate_status == 0 and verdict_counts == {"mismatch": 20},
        "no drop, gate exit status 0 for v1, 20 mismatches for v2",
        actual,
    )


run_case(case, test_case)
