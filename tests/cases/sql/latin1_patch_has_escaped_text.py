"""SQL-18: in an `SQL_ASCII` database, a session's patch has escaped text in place of bytes that are not UTF-8.

Trigger:  a request inserts Latin-1 text, and the session's next one returns its length. The candidate is unchanged.
Expected: every read matches.
Actual:   the sides read a longer text than production.
Baseline: the text is valid UTF-8.
"""

from baseline_checks import check_outcome, declare_routes, select_variants
from database_cluster import DatabaseCase

LITERALS = select_variants(baseline=r"E'caf\303\251'", legacy=r"E'caf\351'")
case = DatabaseCase(
    'shared.keep = ["body.length"]\ntable.notes.keep = ["kind", "title"]'
    + declare_routes(LITERALS, method="*"),
    "CREATE TABLE notes (kind text PRIMARY KEY, title text)",
    initdb_arguments=("-E", "SQL_ASCII", "--locale=C"),
)


@case.add_route("POST /{label}")
def add_note(request):
    label = request.path_parameters["label"]
    request.execute_sql(f"INSERT INTO notes VALUES (%s, {LITERALS[label]})", label)
    return {}


@case.add_route("GET /{label}")
def get_length(request):
    query = "SELECT octet_length(title) AS length FROM notes WHERE kind = %s"
    return request.execute_sql(query, request.path_parameters["label"])[0]


def test_case(cluster):
    for label in LITERALS:
        cluster.send_request("unaffected", "POST", f"/{label}", session=label)
        cluster.send_request(label, "GET", f"/{label}", session=label)
    check_outcome(cluster, "match", "v1")


case.run_test(test_case)
