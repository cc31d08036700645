"""CLIENT-5: one SETBIT with a 9-digit ID fails the sandbox, and the gate of production's version.

Trigger:  a login marks its user in the day's bitmap, `SETBIT active USER_ID 1`. One user has the
          ID 300,000,000, so the key has 36 MiB. The candidate is production's own version.
Expected: every request gets a verdict, and no gate reason blames the candidate's process.
Actual:   the partition restarts until the request is dropped, and the gate fails with the
          candidate's `service exit process`.
Cause:    `list_state_effects` (replay/src/instance/store/redis/mod.rs) turns `Unreadable::TooLarge`
          into a failure of the store.

--control uses the ID 3,000.
"""

from cluster import IS_CONTROL
from store_fixture import connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

USER_IDS = [*range(100, 106), 3000 if IS_CONTROL else 300_000_000, *range(106, 112)]
case = create_case(has_redis=True, policy='inbound."POST /logins".keep = ["request.user_id"]')


@case.add_route("POST /logins")
def record_login(request):
    connect_redis().setbit("active", request.parse_json()["user_id"], 1)
    return {}


def test_case(cluster):
    for user_id in USER_IDS:
        cluster.send_request("login", "POST", "/logins", {"user_id": user_id})
    outcomes = count_outcomes(cluster.replay_traffic("v1"))
    exit_with_result(
        {"match": len(USER_IDS), "gate_exit_status": 0},
        {**outcomes, "gate_exit_status": cluster.run_gate()},
    )


run_case(case, test_case)
