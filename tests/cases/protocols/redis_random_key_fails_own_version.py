"""PROTOCOL-13: production's own version fails the gate if it writes URL-safe random Redis keys.

Needs redis-py, which .tools has.

Trigger: each request of six routes writes the undeclared key `session:TOKEN`, where the token is URL-safe Base64, as
with express-session or `secrets.token_urlsafe`. Every token has a digit. With --control, the token has
no `_`.
Expected: every request matches, since "an undeclared key has `{}` for each segment with a digit"
(docs/redis.md), and the gate passes.
Actual: 2 to 7 of the 72 requests are `not_reproduced`, in fields such as
`cache write session:kTYz_{}`, and the gate fails.
Cause: `derive_template` (replay/src/instance/store/redis/mod.rs) keeps what precedes the last `_` or
`/` before a segment's first digit. That part is random here, so the sides' writes have different fields.
"""

import collections
import secrets

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import exit_with_result

ROUTES, CUSTOMER_IDS = (
    ["logins", "signups", "carts", "orders", "coupons", "ratings"],
    range(100, 112),
)
case = create_case(
    "".join(f'inbound."POST /{route}/{{id}}".keep = ["path.id"]\n' for route in ROUTES),
    has_redis=True,
)
cache = connect_redis()


@case.add_route("POST /{route}/{id}")
def create_session(request):
    token = f"{secrets.token_urlsafe(24)}{secrets.randbelow(10)}"
    token = token.replace("_", "A") if IS_CONTROL else token
    cache.set(f"session:{token}", request.path_parameters["id"], ex=600)
    return {}


def test_case(cluster):
    for route in ROUTES:
        for customer_id in CUSTOMER_IDS:
            cluster.send_request("login", "POST", f"/{route}/{customer_id}", {})
    outcomes = sum(cluster.replay_traffic("v1").values(), collections.Counter())
    exit_with_result(
        {"match": len(cluster.labels), "gate_exit_status": 0},
        {**outcomes, "gate_exit_status": cluster.run_gate()},
    )


run_case(case, test_case)
