"""RELAY-16: `exclude_routes` accepts `:id` and `<id>` as literals, so the route is copied.

Trigger: the routes are written as in Express and Flask. The policy refuses `:id`.
Expected: nothing is saved, or the configuration is refused.
--control: the routes have `{id}`.
"""

import json

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

ROUTES = ["/cards/{id}", "/users/{id}"] if IS_CONTROL else ["/cards/:id", "/users/<id>"]
case = Case(
    'inbound."GET /cards/{id}" = {}\ninbound."GET /users/{id}" = {}',
    settings={"capture.exclude_routes": json.dumps(ROUTES)},
)
case.add_route("GET /{kind}/{id}")(lambda _request: {})


def test_case(cluster):
    if error_output := cluster.start_shadow():
        exit_with_result(True, "capture.exclude_routes" in error_output)
    for kind in ("cards", "users"):
        cluster.send_request(kind, "GET", f"/{kind}/7")
    cluster.run_command("run", "stop", "--wait")
    exit_with_result(0, cluster.get_ledger()["cluster"]["saved"])


case.run_test(test_case, starts_shadow=False)
