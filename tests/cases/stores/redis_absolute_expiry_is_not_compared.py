"""STORE-7: an expiry that is set with EXAT, EXPIREAT or HEXPIRE matches if it is wrong by less
than `clock_tolerance`.

Trigger: a one-time code must expire after 30 s. v2 lets it live for 80 s. Both use SET with
EXAT.
--control: both use SET with EX.
"""

import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

case = create_case(
    'inbound."POST /codes/{id}".keep = ["path.id"]\nredis."code:{id}".keep = ["key.id"]',
    has_redis=True,
)
cache = connect_redis()


@case.add_route("POST /codes/{id}")
def issue_code(request):
    lifetime_seconds = 80 if IS_REGRESSED else 30
    expiry = (
        {"ex": lifetime_seconds} if IS_CONTROL else {"exat": int(time.time()) + lifetime_seconds}
    )
    cache.set(f"code:{request.path_parameters['id']}", "issued", **expiry)
    return {}


def test_case(cluster):
    for user_id in range(100, 120):
        cluster.send_request("code", "POST", f"/codes/{user_id}", {})
    cluster.check_regression()


run_case(case, test_case)
