r"""REVIEW-34: the detectors miss hexadecimal text with the prefix `\x` or `0x` in a kept field.

Trigger:  a kept field has an email address in hexadecimal, written as PostgreSQL writes a `bytea`
          in JSON (`\x6d6f...`), or with `0x`.
Expected: it is tokenized (docs/masking.md: detectors find values behind "hexadecimal and base64
          of text").
Actual:   `capture export` has both unchanged.
Cause:    `is_sensitive_run` (crates/masking/src/detect/encoded.rs:63) gets runs of the base64
          alphabet, which include the `x`, and decodes only a run that is hexadecimal throughout.
Control:  the digits have no prefix.
"""

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

DIGITS = b"morwenna@example.com".hex()
case = Case(policy='[inbound."POST /events"]\nkeep = ["request.payload"]\n')


@case.add_route("POST /events")
def create_event(request):
    return Response({}, 201)


def test_case(cluster):
    for prefix in ["", ""] if has_control_flag() else ["\\x", "0x"]:
        cluster.send_request("event", "POST", "/events", {"payload": prefix + DIGITS})
    stored_count = cluster.export_text(2).count(DIGITS)
    raise Result(stored_count == 0, "0 of 2 addresses in `capture export`", f"{stored_count} of 2")


case.run_test(test_case)
