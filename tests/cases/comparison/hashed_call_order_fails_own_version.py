"""AFTER-5: production's own version fails the gate if the order of its writes follows from a hash with a seed of each process.

Trigger: a request iterates over a Python set of (channel, order) tuples, and sends one write for each. With --control, it sorts them.
Expected: every request matches, and the gate passes.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

REQUEST_COUNT, TARGETS = 60, ["/sms", "/push", "/mail"]
case = Case(
    'shared.keep = ["body.id"]\ninbound."POST /notify" = {}\n'
    + "".join(f'outbound."POST {it}" = {{}}\n' for it in TARGETS)
)


@case.add_provider_route("POST /{name}")
def accept_write(request):
    return {}


@case.add_route("POST /notify")
def send_notifications(request):
    body = request.parse_json()
    notifications = {(target, body["id"]) for target in TARGETS}
    for target, _ in sorted(notifications) if IS_CONTROL else notifications:
        request.call_provider("POST", target, body)
    return {}


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        cluster.send_request("notify", "POST", "/notify", {"id": 7100 + index})
    outcomes = dict(cluster.replay_traffic("v1")["notify"])
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, cluster.run_gate()))


case.run_test(test_case)
