"""Queries sort by a tokenized name, or search for its prefix. The regressions reverse the order
and find no row."""

from cluster import Case

SURNAMES = [
    "Abara",
    "Bellweather",
    "Castellan",
    "Dunmore",
    "Eskildsen",
    "Farrow",
    "Galloway",
    "Hollis",
    "Ingram",
    "Jessop",
    "Kestrel",
    "Lovell",
]
case = Case(
    policy="""
[shared]
keep = ["response.people.id"]
[inbound."GET /directory"]
[inbound."GET /suggestions"]
[table.people]
keep = ["id"]
""",
    schema=f"CREATE TABLE people AS SELECT id, name FROM unnest(ARRAY{SURNAMES}) WITH ORDINALITY AS source (name, id);",
)


@case.add_route("GET /directory")
def list_people(request):
    return {
        "people": request.execute_sql(
            f"SELECT id, name FROM people ORDER BY name {'DESC' if request.is_regressed else 'ASC'}"
        )
    }


@case.add_route("GET /suggestions")
def suggest_people(request):
    operator = "LIKE" if request.is_regressed else "ILIKE"
    return {
        "people": request.execute_sql(
            f"SELECT id FROM people WHERE name {operator} %s", request.query["prefix"] + "%"
        )
    }


def test_case(cluster):
    for prefix in ("bell", "cast", "gall"):
        cluster.send_request("order", "GET", "/directory")
        cluster.send_request("prefix", "GET", f"/suggestions?prefix={prefix}")
    cluster.check_verdicts(["order", "prefix"])


case.run_test(test_case)
