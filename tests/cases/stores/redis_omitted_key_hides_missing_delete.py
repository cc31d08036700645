"""STORE-4: a missing cache invalidation matches if the snapshot omitted the key, and the report
does not mention the omission.

Trigger: the cached menu is a pickle, as Django's cache writes it. v1 deletes it when a menu
changes, and v2 does not.
--control: the cached menu is JSON.
"""

import json
import pickle

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

case = create_case(
    'inbound."PUT /menus/{id}".keep = ["path.id"]\nredis."menu:{id}".keep = ["key.id"]',
    has_redis=True,
)
MENU_IDS, cache = range(100, 112), connect_redis()


@case.add_route("PUT /menus/{id}")
def update_menu(request):
    if not IS_REGRESSED:
        cache.delete(f"menu:{request.path_parameters['id']}")
    return {}


def fill_cache(_cluster):
    for menu_id in MENU_IDS:
        cache.set(f"menu:{menu_id}", (json if IS_CONTROL else pickle).dumps({"price_cents": 900}))


def test_case(cluster):
    for menu_id in MENU_IDS:
        cluster.send_request("menu", "PUT", f"/menus/{menu_id}", {})
    cluster.check_regression()


run_case(case, test_case, fill_cache)
