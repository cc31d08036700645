"""CALLER-5: a call whose XML is not well-formed matches.

Trigger: v2 moves its SOAP template into a triple-quoted string, so a newline precedes `<?xml ...?>`.
Every conforming parser rejects that (XML 1.0, section 2.8), as the provider's expat does. With
--control, the newline follows the declaration, so v2 is correct.
Expected: every request is a mismatch, since the real provider answers v2 with 400.
Actual: every request matches, and the gate passes.
Cause: `parse_xml` (diff/src/body/xml.rs) drops a declaration at any position.
"""

from xml.etree import ElementTree

from candidate_oracle import check_candidate
from cluster import IS_CONTROL, Response
from user_cluster import Case

DECLARATION = '<?xml version="1.0" encoding="UTF-8"?>'
case = Case(
    '[inbound."POST /ship"]\n[outbound."POST 127.0.0.1/soap"]\nkeep = ["body.shipment.weight"]',
    settings={"replay.candidate": '"v2"'},
)


@case.add_provider_route("POST /soap")
def create_shipment(request):
    try:
        ElementTree.fromstring(request.body)
    except ElementTree.ParseError:
        return Response({}, 400)
    return {}


@case.add_route("POST /ship")
def ship_order(request):
    prolog = DECLARATION
    if request.is_regressed:
        prolog = f"{DECLARATION}\n" if IS_CONTROL else f"\n{DECLARATION}"
    body = f"{prolog}<shipment><weight>5</weight></shipment>"
    status = request.call_provider("POST", "/soap", body, {"content-type": "text/xml"}).status
    return Response({}, 200 if status == 200 else 502)


case.run_test(lambda cluster: check_candidate(cluster, {"ship": lambda index: ({}, None)}))
