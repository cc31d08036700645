"""CORE-1: A correct candidate that remembers in memory which rows exist gets mismatches.

The candidate skips `INSERT ... ON CONFLICT DO NOTHING` for a tag that its process has already
inserted. Nothing deletes tags, so it behaves like production. `fee_cents` follows from a
sequence, so the first 32 matches are executed again.
`--control` gives each session its own tag. `--follow` adds a change log.
"""

import sys

from node_cluster import IS_CONTROL_RUN, Case

case = Case(
    snapshot_method="follow" if "--follow" in sys.argv else "copy",
    schema="""
CREATE TABLE tags (id int PRIMARY KEY);
CREATE TABLE notes (id serial PRIMARY KEY, tag_id int REFERENCES tags);
ALTER SEQUENCE notes_id_seq RESTART 50000;
""",
    policy="""
[inbound."POST /notes"]
keep = ["request.tag_id", "response.note_id", "response.fee_cents", "response.error"]
[table.tags]
keep = ["id"]
[table.notes]
keep = ["id", "tag_id"]
""",
)
known_tag_ids = set()


@case.add_route("POST /notes")
def create_note(request):
    tag_id = request.parse_json()["tag_id"]
    if not (request.is_regressed and tag_id in known_tag_ids):
        request.execute_sql("INSERT INTO tags VALUES (%s) ON CONFLICT DO NOTHING", tag_id)
        known_tag_ids.add(tag_id)
    note_id = request.execute_sql("INSERT INTO notes (tag_id) VALUES (%s) RETURNING id", tag_id)[0][
        "id"
    ]
    return {"note_id": note_id, "fee_cents": note_id * 7 + 3}


def test_case(cluster):
    cluster.start_run()
    # Other clients of production have used the sequence since the snapshot.
    cluster.execute_sql("ALTER SEQUENCE notes_id_seq RESTART 90000")
    for index in range(30):
        cluster.send_request(
            "note",
            "POST",
            "/notes",
            {"tag_id": 7 + index * IS_CONTROL_RUN},
            session=f"visitor{index}",
        )
    outcomes = cluster.finish_run()
    return {"mismatch_count": 0, "gate": 0}, {
        "mismatch_count": outcomes["note"]["mismatch"],
        "gate": cluster.check_gate(),
    }


case.run_test(test_case)
