"""LIMIT-7: a session reads the large object that it has written.

Trigger:  One request stores a document as a large object, the next appends to it, and the last reads it. The
          candidate appends other content to one of two documents.
Expected: Every request of the other document matches (P4). The wrong write and the read of it are mismatches.
Control:  The content is in a `bytea` column.
Needs:    psycopg2.
"""

from cluster import IS_CONTROL
from database_cluster import DatabaseCase

CORRECT_ID, WRONG_ID = 7100, 7101
STATEMENTS = {
    "POST": "INSERT INTO documents VALUES (%(id)s, lo_from_bytea(0, 'menu'))",
    "PUT": "SELECT count(lo_put(content, 4, '%(suffix)s')) FROM documents WHERE id = %(id)s",
    "GET": "SELECT encode(lo_get(content), 'escape') AS text FROM documents WHERE id = %(id)s",
}
if IS_CONTROL:
    STATEMENTS = {
        "POST": "INSERT INTO documents VALUES (%(id)s, 'menu')",
        "PUT": "UPDATE documents SET content = content || '%(suffix)s' WHERE id = %(id)s",
        "GET": "SELECT encode(content, 'escape') AS text FROM documents WHERE id = %(id)s",
    }
case = DatabaseCase(
    schema=f"CREATE TABLE documents (id int PRIMARY KEY, content {'bytea' if IS_CONTROL else 'oid'});",
    policy='shared.keep = ["header.x-request-id", "path.id", "body.text"]\n'
    'table.documents.keep = ["id", "content"]\n'
    + "".join(f'inbound."{method} /documents/{{id}}" = {{}}\n' for method in STATEMENTS),
    settings={"replay.candidate": '"v2"'},
)


def handle_request(request):
    method, document_id = request.handler.command, int(request.path_parameters["id"])
    suffix = " soup" if request.is_regressed and document_id == WRONG_ID else " bread"
    rows = request.execute_sql(STATEMENTS[method] % {"id": document_id, "suffix": suffix})
    return dict(rows[0]) if method == "GET" else {}


for method in STATEMENTS:
    case.add_route(method + " /documents/{id}")(handle_request)


def test_case(cluster):
    for document_id in (CORRECT_ID, WRONG_ID):
        for method in STATEMENTS:
            label = "wrong" if document_id == WRONG_ID and method != "POST" else "correct"
            cluster.send_request(label, method, f"/documents/{document_id}", session=document_id)
    expected = {"correct": {"match": 4}, "wrong": {"mismatch": 2}}
    actual = {label: dict(counts) for label, counts in cluster.replay_traffic("v2").items()}
    return actual == expected, f"expected: {expected}; actual: {actual}"


case.run_test(test_case)
