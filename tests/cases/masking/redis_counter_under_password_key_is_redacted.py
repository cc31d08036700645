"""REVIEW-39: a Redis counter whose key mentions a password is redacted, and INCR then fails.

Trigger:  the service counts failed logins in `attempts:password:{id}`. The policy declares the key,
          and has no rule for its value.
Expected: production's own version matches, as it did when the counter was tokenized.
Actual:   both sides answer 500, because the snapshot's value is no integer for Redis. No request is
          conclusive, and the gate fails.
Cause:    `create_redis_masker` (crates/masking/src/redis.rs:62) names the value by the template's
          literal text, also where a parameter follows the word, and the redacted text is no number.
Control:  the key is `attempts:login:{id}`.
"""

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import exit_with_result

PREFIX, USER_COUNT = "attempts:login" if IS_CONTROL else "attempts:password", 12
case = create_case(
    f'inbound."POST /attempts".keep = ["request.id"]\nredis."{PREFIX}:{{id}}".keep = ["key.id"]\n',
    has_redis=True,
)
cache = connect_redis()


@case.add_route("POST /attempts")
def count_attempt(request):
    cache.incr(f"{PREFIX}:{request.parse_json()['id']}")
    return {}


def create_counters(cluster):
    cache.mset({f"{PREFIX}:{user_id}": 2 for user_id in range(USER_COUNT)})


def test_case(cluster):
    for user_id in range(USER_COUNT):
        cluster.send_request("attempt", "POST", "/attempts", {"id": user_id})
    exit_with_result({"match": USER_COUNT}, dict(cluster.replay_traffic("v1")["attempt"]))


run_case(case, test_case, create_counters)
