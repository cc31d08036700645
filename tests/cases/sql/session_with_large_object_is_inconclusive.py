"""LIMIT-7: a session is `state` after it has written a large object above 16 MiB.

Trigger:  one request stores a document of 17 MiB, and the next one returns its length. The candidate is unchanged.
Expected: the read matches.
Actual:   it is inconclusive.
Baseline: the document has 1 MiB.
"""

from baseline_checks import check_outcome, select_variants
from user_cluster import Case

SIZES_MIB = select_variants(baseline=1, large=17)
case = Case(
    'inbound."* /documents/{size}".keep = ["path.size", "body.length"]\ntable.documents.keep = ["id", "content"]',
    schema="CREATE TABLE documents (id int PRIMARY KEY, content oid)",
)


@case.add_route("PUT /documents/{size}")
def store_document(request):
    size_mib = int(request.path_parameters["size"])
    statement = "INSERT INTO documents VALUES (%s, lo_from_bytea(0, repeat('x', %s)::bytea))"
    request.execute_sql(statement, size_mib, size_mib << 20)
    return {}


@case.add_route("GET /documents/{size}")
def get_length(request):
    query = "SELECT length(lo_get(content)) FROM documents WHERE id = %s"
    return request.execute_sql(query, request.path_parameters["size"])[0]


def test_case(cluster):
    for label, size_mib in SIZES_MIB.items():
        cluster.send_request("unaffected", "PUT", f"/documents/{size_mib}", session=label)
        cluster.send_request(label, "GET", f"/documents/{size_mib}", session=label)
    check_outcome(cluster, "match", "v1")


case.run_test(test_case)
