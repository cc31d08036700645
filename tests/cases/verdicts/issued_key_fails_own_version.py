"""TOKEN-3: a response header with a new random API key makes production's own version differ.

Trigger: the response has a random `x-new-api-key`, which the session's next request sends.
--control: the header is called `x-new-key`.
"""

import secrets

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

HEADER = "x-new-key" if IS_CONTROL else "x-new-api-key"
case = Case('inbound."POST /keys" = {}\ninbound."GET /usage" = {}')
issued_keys = set()


@case.add_route("POST /keys")
def create_key(_request):
    issued_keys.add(key := secrets.token_hex(16))
    return Response({}, headers={HEADER: key})


@case.add_route("GET /usage")
def get_usage(request):
    return Response({}, 200 if request.headers[HEADER] in issued_keys else 403)


def test_case(cluster):
    for index in range(12):
        response = cluster.send_request("create", "POST", "/keys", {}, session=f"s{index}")
        headers = {HEADER: response.headers[HEADER]}
        cluster.send_request("use", "GET", "/usage", headers=headers, session=f"s{index}")
    outcomes = cluster.replay_traffic("v1")
    actual = [dict(outcomes["create"] + outcomes["use"]), cluster.run_gate()]
    exit_with_result([{"match": 24}, 0], actual)


case.run_test(test_case)
