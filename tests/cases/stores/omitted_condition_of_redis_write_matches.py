"""RETEST-3: a Redis write that has lost its condition matches if the condition holds for the value "1".

Trigger:  another service has written each key after the snapshot, so the copies lack it. v1 deletes a pass only at its
          last use, and renews a lease only below 5 renewals. v2 always does, with `GETDEL` and `GETEX`.
Expected: every request is a mismatch. In production, v2 deletes passes that have uses left.
Cause:    the first fix of LIMIT-5, since undone, compared the sides with one placeholder in the key, "1".
--control uses conditions that are false for "1".
"""

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

case = create_case(
    'inbound."POST /passes/{id}".keep = ["path.id"]\ninbound."POST /leases/{id}".keep = ["path.id"]',
    has_redis=True,
)
cache = connect_redis()


@case.add_route("POST /passes/{id}")
def close_pass(request):
    key = f"pass:{request.path_parameters['id']}"
    if IS_REGRESSED:
        cache.getdel(key)
    elif (use_count := cache.get(key)) and int(use_count) <= (0 if IS_CONTROL else 1):
        cache.delete(key)
    return {}


@case.add_route("POST /leases/{id}")
def renew_lease(request):
    key = f"lease:{request.path_parameters['id']}"
    if IS_REGRESSED:
        cache.getex(key, ex=600)
    elif (renewal_count := cache.get(key)) and int(renewal_count) < (1 if IS_CONTROL else 5):
        cache.expire(key, 600)
    return {}


def test_case(cluster):
    for item_id in range(100, 112):
        cache.set(f"pass:{item_id}", 9)
        cache.set(f"lease:{item_id}", 7, ex=300)
        cluster.send_request("pass", "POST", f"/passes/{item_id}", {})
        cluster.send_request("lease", "POST", f"/leases/{item_id}", {})
    cluster.check_regression()


run_case(case, test_case)
