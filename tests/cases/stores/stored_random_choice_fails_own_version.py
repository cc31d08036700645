"""CLIENT-14: a random choice that a session stores and reads is a mismatch of the own version.

Trigger:  a session's first request draws one of two page layouts, and stores it in a row. Its next
          request returns that layout. The candidate is production's own version. With `--redis`, the
          layout is in Redis.
Expected: no request is a mismatch.
Actual:   every write matches, and up to 12 of 30 reads are mismatches.
Cause:    (inferred) the candidate's own draw becomes the session's state, while the control has
          production's value. The read's rounds repeat those, so the difference is confirmed.

With --control, the layout follows from the user's ID.
"""

import os
import random
import sys

from cluster import IS_CONTROL
from store_fixture import connect_redis, count_outcomes, create_case, run_case
from user_cluster import exit_with_result

USER_IDS, LAYOUTS = range(7100, 7130), ["grid", "list"]
USES_REDIS = "--redis" in sys.argv or os.environ.get("USES_REDIS") == "1"
case = create_case(
    has_redis=USES_REDIS,
    environment={"USES_REDIS": str(int(USES_REDIS))},
    schema="CREATE TABLE layouts (id int PRIMARY KEY, name text);",
    policy="""
shared.keep = ["body.layout"]
inbound."POST /users/{user_id}/layout".keep = ["path.user_id"]
inbound."GET /users/{user_id}/layout".keep = ["path.user_id"]
table.layouts.keep = ["id", "name"]
redis."layout:{user_id}".keep = ["key.user_id", "value"]
""",
)


@case.add_route("POST /users/{user_id}/layout")
def assign_layout(request):
    user_id = int(request.path_parameters["user_id"])
    layout = LAYOUTS[user_id % 2] if IS_CONTROL else random.choice(LAYOUTS)
    if not USES_REDIS:
        request.execute_sql("INSERT INTO layouts VALUES (%s, %s)", user_id, layout)
    else:
        connect_redis().set(f"layout:{user_id}", layout)
    return {}


@case.add_route("GET /users/{user_id}/layout")
def get_layout(request):
    user_id = request.path_parameters["user_id"]
    if not USES_REDIS:
        [row] = request.execute_sql("SELECT name FROM layouts WHERE id = %s", user_id)
        return {"layout": row["name"]}
    return {"layout": connect_redis().get(f"layout:{user_id}")}


def test_case(cluster):
    for user_id in USER_IDS:
        cluster.send_request("write", "POST", f"/users/{user_id}/layout", session=user_id)
        cluster.send_request("read", "GET", f"/users/{user_id}/layout", session=user_id)
    outcomes = count_outcomes(cluster.replay_traffic("v1"))
    exit_with_result({"mismatch": 0}, {"mismatch": outcomes.get("mismatch", 0)})


run_case(case, test_case)
