"""LEAK-9: `scan --values` exits with 0 although the log has a listed value in its usual JSON,
XML or URL spelling.

Trigger: a `keep` rule stores a test customer's values, which have an apostrophe, `&`, `+`, `/`
or a comma, as common encoders write them: Go's and .NET's JSON encoders (`\\u0026`, `\\u002B`),
PHP's (`\\/`), XML (`&apos;`), `encodeURIComponent` (which leaves the apostrophe) and
`encodeURI` (which leaves the comma). One more value is in an ISO-8859-1 body.
Expected: `scan` exits with 1 for each value, as it does when the same values are sent in plain
JSON (--control).
Actual: it prints "Unmasked values: 0" and exits with 0 for all 7.
Cause: `list_encodings` (crates/audit/src/scan.rs:224) searches for one fixed spelling of each
encoding, and `scan_capture` (scan.rs:159) does not decode the body or the target. The text of
each value is in the log, as the script checks."""

import json

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

JSON_TYPE = "application/json"
# Each entry has the value, the query, the media type, the body, and a part of the value that every
# spelling has.
REQUESTS = [
    ("Roskilly & Daughters", "", JSON_TYPE, rb'{"note":"Roskilly \u0026 Daughters"}', "Roskilly"),
    ("Tamsin+Perran Trevail", "", JSON_TYPE, rb'{"note":"Tamsin\u002BPerran Trevail"}', "Trevail"),
    (
        "Flat 2/1 Saltcoats Lane",
        "",
        JSON_TYPE,
        rb'{"note":"Flat 2\/1 Saltcoats Lane"}',
        "Saltcoats",
    ),
    ("Siobhan O'Rourke", "", "application/xml", b"<note>Siobhan O&apos;Rourke</note>", "Rourke"),
    ("Kerensa D'Arcy", "?note=Kerensa%20D'Arcy", JSON_TYPE, b"{}", "Kerensa"),
    (
        "14 Harbour Road, Gullane",
        "?note=14%20Harbour%20Road,%20Gullane",
        JSON_TYPE,
        b"{}",
        "Gullane",
    ),
    (
        "J\u00fcrgen Penhallow",
        "",
        "application/xml; charset=iso-8859-1",
        b"<note>J\xfcrgen Penhallow</note>",
        None,
    ),
]
case = Case(policy='[inbound."POST /notes"]\nkeep = ["request.note", "query.note"]\n')


@case.add_route("POST /notes")
def create_note(request):
    return Response({}, 201)


def test_case(cluster):
    for value, query, media_type, body, _ in REQUESTS:
        if has_control_flag():
            query, media_type, body = "", JSON_TYPE, json.dumps({"note": value}).encode()
        cluster.send_request("note", "POST", f"/notes{query}", body, {"content-type": media_type})
    exported_text = cluster.export_text(len(REQUESTS))
    assert all(part in exported_text for *_, part in REQUESTS if part), (
        "a value of REQUESTS is not in the log"
    )
    missed_values = []
    for value, *_ in REQUESTS:
        (cluster.directory / "values.txt").write_text(value + "\n", encoding="utf-8")
        if cluster.run_process("scan", "--values", "values.txt").returncode == 0:
            missed_values.append(value)
    raise Result(
        not missed_values,
        f"`scan` exits with 1 for {len(REQUESTS)} of {len(REQUESTS)} stored values",
        f"it exits with 0 for {len(missed_values)}: {missed_values!a}",
    )


case.run_test(test_case)
