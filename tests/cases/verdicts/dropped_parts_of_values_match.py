"""VERDICT-3, M15: differences that the comparison dropped are matches.

Trigger: the candidate
  delivery   inserts two addresses with `smallserial` keys in the other order, and swaps the references;
  charge     sends another tenant's `X-Api-Key`;
  invoice    has two XML elements in the other order.
Expected: no request is a match, and `report --check` exits with 1.
Actual: every request is a match.
Cause: crates/diff exempted keys below six digits, compared only the presence of a credential, and
took XML elements for unordered members.

--control also returns the candidate's version in a field of its own.
"""

from cluster import IS_CONTROL, Response
from verdict_cluster import Case

case = Case(
    settings={"replay.call_window": '"1s"', "replay.candidate": '"v2"'},
    schema="""
CREATE TABLE addresses (id smallserial PRIMARY KEY, street text);
CREATE TABLE deliveries (id serial PRIMARY KEY, pickup_id smallint REFERENCES addresses);
""",
    policy="""
[inbound."POST /delivery"]
[inbound."POST /charge"]
[inbound."GET /invoice"]
[outbound."POST /charges"]
[table."*"]
keep = ["id", "pickup_id"]
""",
)
case.add_provider_route("POST /charges")(lambda request: {})


def describe_version(request):
    return {"is_regressed": IS_CONTROL and request.is_regressed}


@case.add_route("POST /delivery")
def create_delivery(request):
    streets = ["Mill Lane", "Harbour Road"][:: -1 if request.is_regressed else 1]
    statement = "INSERT INTO addresses (street) VALUES (%s), (%s) RETURNING id"
    pickup_id = request.execute_sql(statement, *streets)[0]["id"]
    request.execute_sql("INSERT INTO deliveries (pickup_id) VALUES (%s)", pickup_id)
    return describe_version(request)


@case.add_route("POST /charge")
def create_charge(request):
    key = "tenant-b" if request.is_regressed else "tenant-a"
    request.call_provider("POST", "/charges", {}, headers={"X-Api-Key": key})
    return describe_version(request)


@case.add_route("GET /invoice")
def get_invoice(request):
    elements = ["<net>5</net>", "<tax>1</tax>"][:: -1 if request.is_regressed else 1]
    body = f"<invoice>{''.join(elements)}<v>{describe_version(request)}</v></invoice>"
    return Response(body, headers={"content-type": "application/xml"})


def test_case(cluster):
    for _ in range(12):
        for method, label in [
            ("POST", "delivery"),
            ("POST", "charge"),
            ("GET", "invoice"),
        ]:
            cluster.send_request(label, method, f"/{label}")
    return cluster.check_regression()


case.run_test(test_case)
