"""REVIEW-31: a valid body in a single-byte charset is dropped as `undecodable`.

Trigger:  a correctly labeled Windows-1251 body has a short Ukrainian text, or an ISO-8859-1 page
          has UTF-8 text from a database and one Latin-1 byte from its template.
Expected: each capture is saved, as it was before the fix of LEAK-14.
Actual:   each is dropped as `undecodable`, which also leaves a gap in its session.
Cause:    crates/masking/src/format/body.rs:97 switches to UTF-8 if most non-ASCII bytes are in
          valid sequences, and then decodes without replacement. So one other byte is an error.
Control:  the same texts in UTF-8.
"""

from cluster import Response, wait_until
from masking_cluster import Case, Result, has_control_flag

FOREST, NO_HE = "\u041b\u0456\u0441", "\u041d\u0456, \u0412\u0456\u043d"
PAGE = "<p>M\u00fcller Stra\u00dfe</p>"
BODIES = [
    ("application/json", "windows-1251", f'{{"street":"{FOREST}"}}'.encode("cp1251")),
    ("application/json", "windows-1251", f'{{"note":"{NO_HE}"}}'.encode("cp1251")),
    ("text/html", "iso-8859-1", PAGE.encode() + b"<p>\xa9 2027</p>"),
]
case = Case(policy='[inbound."POST /notes"]\n')


@case.add_route("POST /notes")
def create_note(request):
    return Response({}, 201)


def test_case(cluster):
    for media_type, charset, body in BODIES:
        if has_control_flag():
            body, charset = body.decode(charset).encode(), "utf-8"
        headers = {"content-type": f"{media_type}; charset={charset}"}
        cluster.send_request("note", "POST", "/notes", body, headers)

    def get_drops():
        return cluster.get_ledger()["cluster"]["dropped"]

    wait_until(
        lambda: len(cluster.export_captures()) + sum(get_drops().values()) >= len(BODIES),
        "every request to be saved or dropped",
        60,
    )
    drops = get_drops()
    raise Result(not drops, f"0 of {len(BODIES)} requests dropped", drops)


case.run_test(test_case)
