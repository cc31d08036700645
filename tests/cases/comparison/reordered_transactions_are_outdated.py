"""AFTER-11: a correct candidate whose returned row version is current is a mismatch.

A request publishes a document and returns that row's `xmin`. It also updates a second row of the table twice.
  /regrouped  v1's transactions are (other), (other, document). v2's are (other, document), (other).
  /plain      v2 is unchanged.
Expected: every request matches, since the document's `xmin` is current on both sides.
Cause: `check_transaction_ids` (diff/src/identifier/keys.rs) takes an ID for outdated if any row of its transaction is overwritten.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

REQUEST_COUNT = 12
case = Case(
    schema="""
CREATE TABLE documents (id int PRIMARY KEY, state text);
INSERT INTO documents SELECT id, 'draft' FROM generate_series(7100, 7399) id;
""",
    policy="""
inbound."POST /documents/{id}".keep = ["path.id", "response.version"]
table.documents.keep = ["id", "state"]
""",
    settings={"replay.candidate": '"v2"'},
)


@case.add_route("POST /documents/{id}")
def publish_document(request):
    document_id = int(request.path_parameters["id"])
    lock, unlock = (
        f"UPDATE documents SET state = '{it}' WHERE id = {document_id + 100}"
        for it in ("busy", "done")
    )
    publish = f"UPDATE documents SET state = 'published' WHERE id = {document_id} RETURNING xmin::text::int AS version"
    if request.is_regressed and not IS_CONTROL:
        [row] = request.execute_sql(f"{lock}; {publish}")
        request.execute_sql(unlock)
    else:
        request.execute_sql(lock)
        [row] = request.execute_sql(f"{unlock}; {publish}")
    return dict(row)


def test_case(cluster):
    for index in range(REQUEST_COUNT):
        cluster.send_request("publish", "POST", f"/documents/{7100 + index}", {})
    outcomes = dict(cluster.replay_traffic("v2")["publish"])
    exit_with_result(({"match": REQUEST_COUNT}, 0), (outcomes, cluster.run_gate()))


case.run_test(test_case)
