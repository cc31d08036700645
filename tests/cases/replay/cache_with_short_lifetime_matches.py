"""TIMELINE-1: a cache that returns one customer's data to another passes the gate.

Trigger: the candidate caches `GET /balances/{id}` for 3 s of `time.monotonic()`, and the key lacks the ID.
The requests are 50 ms apart, so in production it would return a wrong balance for nearly all of them.
Cause: every execution advances the monotonic clock by `call_window` or more, whatever the time between
the captures (`run_window` in crates/replay/src/engine/timeline.rs), so the cache is always empty.
With --control, the cache uses `time.time()`.
"""

import time

from cluster import IS_CONTROL
from verdict_cluster import Case

CACHE_LIFETIME_SECONDS = 3
cache = {}
read_clock = time.time if IS_CONTROL else time.monotonic
case = Case(
    settings={"replay.candidate": '"v2"'},
    policy="""
[inbound."GET /balances/{id}"]
keep = ["path.id", "response.balance_cents"]
""",
)


@case.add_route("GET /balances/{id}")
def get_balance(request):
    if not request.is_regressed or read_clock() >= cache.get("expires_at", 0):
        cache["balance_cents"] = int(request.path_parameters["id"]) * 7
        cache["expires_at"] = read_clock() + CACHE_LIFETIME_SECONDS
    return {"balance_cents": cache["balance_cents"]}


def test_case(cluster):
    for customer_id in range(1000, 1020):
        cluster.send_request("read", "GET", f"/balances/{customer_id}")
        time.sleep(0.05)
    match_count = cluster.replay_traffic("v2")["read"]["match"]
    gate_status = cluster.check_gate()
    return gate_status == 1, (
        f"expected: report --check exits 1; actual: it exits {gate_status}, and {match_count} of 20 match"
    )


case.run_test(test_case)
