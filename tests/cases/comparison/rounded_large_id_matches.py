"""MUTANT-17: a 64-bit ID that loses its last digits in a double matches, because it is taken for a Unix time.

Trigger: a route stores a post's 19-digit Snowflake ID, sends it to a provider, which answers in 30 ms, and returns it. v2 parses it as a
double, as JavaScript does, so all three have another post's ID. With --control, the IDs start with 12 in place of 17 or 18.
Expected: every request is a mismatch on v2, and the gate fails.
Actual: every request matches, and the gate passes.
Cause: `parse_unix_time` (diff/src/timestamp.rs) takes any number of 10, 13, 16 or 19 digits within 400 days of now for a time, also one that
the request supplied. `is_tolerated_time` (diff/src/pair.rs) then allows the request's wait, which is 30 million in this unit.
"""

import time

from cluster import IS_CONTROL
from user_cluster import Case

case = Case(
    'shared.keep = ["body.post_id"]\ninbound."POST /likes" = {}\noutbound."POST /likes" = {}\ntable.likes.keep = ["post_id"]',
    schema="create table likes (id serial primary key, post_id bigint)",
)


@case.add_provider_route("POST /likes")
def record_like(request):
    time.sleep(0.03)
    return {}


@case.add_route("POST /likes")
def create_like(request):
    post_id = request.parse_json()["post_id"]
    post_id = int(float(post_id)) if request.is_regressed else post_id
    request.call_provider("POST", "/likes", {"post_id": post_id})
    request.execute_sql("insert into likes (post_id) values (%s)", post_id)
    return {"post_id": post_id}


def test_case(cluster):
    first_id = 12 * 10**17 if IS_CONTROL else (int(time.time()) - 200 * 86_400) * 10**9
    for index in range(12):
        cluster.send_request("like", "POST", "/likes", {"post_id": first_id + 77 + 10**15 * index})
    cluster.check_regression()


case.run_test(test_case)
