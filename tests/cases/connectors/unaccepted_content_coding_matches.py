"""RELAY-9: a response in a content coding that the client does not accept matches.

Trigger: the client sends `Accept-Encoding: identity`, and v2 compresses every response with gzip. In
production, such a client (urllib, curl, Java's HttpClient) would fail to parse each of them.
--control: v2 omits `Content-Encoding`.
"""

import gzip

from cluster import IS_CONTROL, Response
from user_cluster import Case

case = Case('inbound."GET /menu".keep = ["response.item_count"]')


@case.add_route("GET /menu")
def get_menu(request):
    body, headers = b'{"item_count": 7}', {"content-type": "application/json"}
    if request.is_regressed:
        body = gzip.compress(body, mtime=0)
        headers |= {} if IS_CONTROL else {"content-encoding": "gzip"}
    return Response(body, headers=headers)


def test_case(cluster):
    for _ in range(12):
        cluster.send_request("menu", "GET", "/menu", headers={"accept-encoding": "identity"})
    cluster.check_regression()


case.run_test(test_case)
