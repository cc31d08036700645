"""RETEST-8: a response with the ID of another of the request's transactions matches.

Trigger:  a request updates a row in two transactions, and returns the row's `xmin` as its version. v2 returns that of the
          first transaction, so the client's next conditional update would fail.
Expected: the gate fails for v2, and passes for v1.
Cause:    (inferred; the earlier build matches too) `are_transaction_ids` (`diff/src/identifier/keys.rs`) pairs each of the control's IDs with each of the candidate's.
--control makes v2 return 0.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    schema="""
CREATE TABLE documents (id int PRIMARY KEY, state text);
INSERT INTO documents SELECT id, 'draft' FROM generate_series(7100, 7199) id;
""",
    policy="""
inbound."POST /documents/{id}".keep = ["path.id", "response.version"]
table.documents.keep = ["id", "state"]
""",
)


@case.add_route("POST /documents/{id}")
def publish_document(request):
    statement = "UPDATE documents SET state = %s WHERE id = %s RETURNING xmin::text::int AS version"
    first, last = (
        request.execute_sql(statement, state, request.path_parameters["id"])[0]
        for state in ("checked", "published")
    )
    if not request.is_regressed:
        return dict(last)
    return {"version": 0} if IS_CONTROL else dict(first)


def test_case(cluster):
    for document_id in range(7100, 7115):
        cluster.send_request("publish", "POST", f"/documents/{document_id}", {})
    statuses = [cluster.replay_traffic(version) and cluster.run_gate() for version in ("v1", "v2")]
    exit_with_result([0, 1], statuses)


case.run_test(test_case)
