"""MUTANT-3: a call whose body the provider cannot read matches, because decoding removes the error.

Trigger: each route of v2 has one regression, and the provider rejects all of its calls:
  /bulk      JSON Lines without the final newline, which Elasticsearch's `_bulk` refuses
  /xml       UTF-8 bytes that declare `encoding="ISO-8859-1"`
  /records   fixed-width records without their trailing spaces
With --control, v2 sends a wrong amount.
Expected: every request is a mismatch on v2, and the gate fails.
Actual: every request matches, and the gate passes.
Cause: `decode` and `parse_lines` (diff/src/body/mod.rs) and
`parse_xml` (diff/src/body/xml.rs) normalize these between the two sides too, whose bytes are not masked.
"""

from xml.etree import ElementTree

from cluster import IS_CONTROL, Response
from regression_fixture import check_rejected_regression
from user_cluster import Case

CONTENT_TYPES = {
    "bulk": "application/x-ndjson",
    "xml": "application/xml",
    "records": "text/plain",
}
VALIDATORS = {
    "bulk": lambda body: body.endswith(b"\n"),
    "xml": lambda body: ElementTree.fromstring(body).findtext("item") == "Café",
    "records": lambda body: all(len(line) == 94 for line in body.splitlines()),
}
case = Case(
    'shared.keep = ["body", "body.**.*"]\n'
    + "".join(f'inbound."POST /{it}" = {{}}\noutbound."POST /{it}" = {{}}\n' for it in VALIDATORS)
)


@case.add_provider_route("POST /{name}")
def validate_body(request):
    is_valid = VALIDATORS[request.path_parameters["name"]](request.body)
    return Response({}, 200 if is_valid and b"9999" not in request.body else 400)


@case.add_route("POST /{name}")
def send_document(request):
    name, is_wrong = request.path_parameters["name"], request.is_regressed and not IS_CONTROL
    amount = 9999 if request.is_regressed and IS_CONTROL else request.parse_json()["amount"]
    encoding = "ISO-8859-1" if is_wrong else "UTF-8"
    content = {
        "bulk": f'{{"index":{{}}}}\n{{"amount":{amount}}}' + "\n" * (not is_wrong),
        "xml": f'<?xml version="1.0" encoding="{encoding}"?>'
        f"<order><item>Café</item><amount>{amount}</amount></order>",
        "records": f"debit {amount}".ljust(0 if is_wrong else 94) + "\n",
    }[name]
    return request.call_provider("POST", f"/{name}", content, {"content-type": CONTENT_TYPES[name]})


def test_case(cluster):
    check_rejected_regression(
        cluster,
        [
            (it, f"/{it}", {"amount": 1000 + 137 * index})
            for it in VALIDATORS
            for index in range(10)
        ],
    )


case.run_test(test_case)
