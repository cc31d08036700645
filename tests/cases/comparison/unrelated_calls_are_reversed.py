"""AFTER-9: a correct candidate that swaps two calls without a common ID is a mismatch.

v2 swaps two independent calls on each route:
  /dated    Two events about different entities. Each has a timestamp, so both have the year.
  /graphql  A GraphQL query and a write.
  /unrelated  The calls of `/dated` without timestamps, as a baseline.
With --control, v2 does not swap them.
Expected: every request matches, and the gate passes.
"""

import datetime

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

NAMES = ["dated", "graphql", "unrelated"]
REQUEST_COUNT = 10
case = Case(
    'shared.keep = ["body.id", "body.event", "body.sent_at", "body.query", "body.variables.id"]\n'
    + "".join(f'inbound."POST /{it}" = {{}}\n' for it in NAMES)
    + "".join(f'outbound."POST /{it}" = {{}}\n' for it in ("track", "audit", "graphql")),
    settings={"replay.candidate": '"v2"'},
)


@case.add_provider_route("POST /{name}")
def accept_call(request):
    return {}


@case.add_route("POST /{name}")
def handle_order(request):
    name, body = request.path_parameters["name"], request.parse_json()
    now = datetime.datetime.now(datetime.UTC).isoformat()
    calls = {
        "dated": [
            ("/track", {"event": "view", "sent_at": now}),
            ("/audit", {**body, "sent_at": now}),
        ],
        "graphql": [
            ("/graphql", {"query": "query Stock($id: Int) { stock(id: $id) }", "variables": body}),
            ("/audit", body),
        ],
        "unrelated": [("/track", {"event": "view"}), ("/audit", body)],
    }[name]
    for target, content in reversed(calls) if request.is_regressed and not IS_CONTROL else calls:
        request.call_provider("POST", target, content)
    return {}


def test_case(cluster):
    for name in NAMES:
        for index in range(REQUEST_COUNT):
            cluster.send_request(name, "POST", f"/{name}", {"id": 7100 + index})
    outcomes = {label: dict(it) for label, it in cluster.replay_traffic("v2").items()}
    expected = {name: {"match": REQUEST_COUNT} for name in NAMES}
    exit_with_result((expected, 0), (outcomes, cluster.run_gate()))


case.run_test(test_case)
