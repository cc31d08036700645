"""STORE-16: the destination database of `COPY ... DB` is not read, so a copy into a wrong
database matches.

Trigger: v1 archives a cart in database 1 with COPY, and v2 in database 2.
--control: both use GET and SET.
"""

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

case = create_case(
    'inbound."POST /archive/{id}".keep = ["path.id"]\nredis."cart:{id}".keep = ["key.id", "value"]',
    has_redis=True,
)
CART_IDS, ARCHIVE_INDEX = range(100, 112), 2 if IS_REGRESSED else 1
cache, archive = connect_redis(), connect_redis(db=ARCHIVE_INDEX)


@case.add_route("POST /archive/{id}")
def archive_cart(request):
    key = f"cart:{request.path_parameters['id']}"
    if IS_CONTROL:
        archive.set(key, cache.get(key))
    else:
        cache.copy(key, key, destination_db=ARCHIVE_INDEX)
    return {}


def test_case(cluster):
    for cart_id in CART_IDS:
        cluster.send_request("archive", "POST", f"/archive/{cart_id}", {})
    cluster.check_regression()


run_case(
    case, test_case, lambda _cluster: cache.mset({f"cart:{cart_id}": 3 for cart_id in CART_IDS})
)
