"""RELAY-1: production's own version gets a concurrency regression if a response has the order of SCAN.

Trigger: each route lists its two keys with SCAN. Each server process draws its own hash seed, so the
control's copy and the candidate's copy can have different orders, each of them constant. For about a
quarter of the routes, only the control has production's order.
--control: the routes sort the keys.
"""

from cluster import IS_CONTROL
from store_fixture import connect_redis, create_case, run_case
from user_cluster import exit_with_result

KINDS = ["banner", "offer", "notice", "coupon", "zone", "menu", "store", "city", "tag", "fee"]
KINDS += ["slot", "tax", "label", "badge"]
case = create_case(
    "".join(
        f'inbound."GET /{kind}".keep = ["response.items"]\n'
        f'redis."{kind}:{{id}}".keep = ["key.id", "value"]\n'
        for kind in KINDS
    ),
    has_redis=True,
)
cache = connect_redis()


@case.add_route("GET /{kind}")
def list_items(request):
    keys = list(cache.scan_iter(f"{request.path_parameters['kind']}:*", count=1000))
    return {"items": cache.mget(sorted(keys) if IS_CONTROL else keys)}


def write_keys(_cluster):
    for kind in KINDS:
        cache.mset({f"{kind}:1": "small", f"{kind}:2": "large"})


def test_case(cluster):
    for _ in range(30):
        for kind in KINDS:
            cluster.send_request(kind, "GET", f"/{kind}")
    cluster.replay_traffic("v1")
    report_lines = cluster.run_command("report", "--check").splitlines()
    exit_with_result([], [line for line in report_lines if "concurrency regression:" in line])


run_case(case, test_case, write_keys)
