"""LEAK-21: a device's identifier in `User-Agent` is stored in clear under the default policy.

Trigger: a mobile app puts its advertising ID (a UUID) or its Android ID (16 hexadecimal digits)
in the comment of its `User-Agent`.
Expected: the `http` preset keeps "numbers, dates, media types, language tags, product names ...
and the protocols' vocabulary. Other words are tokenized" (docs/masking.md). The same
identifiers are tokenized in `X-Device-Id` (--control).
Actual: `capture export` has both in clear.
Cause: `allows_span` (crates/masking/src/format/protocol.rs:142,151) accepts every UUID, and
every hexadecimal word of 8 or more characters, in every grammar. Only `traceparent` and
`X-Request-Id` need that.
"""

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

IDENTIFIERS = ["6D92078A-8246-4BA4-AE5B-76104861E7DC", "9774d56d682e549c"]
case = Case(policy='[inbound."GET /menu"]\n')


@case.add_route("GET /menu")
def get_menu(request):
    return Response({})


def test_case(cluster):
    for identifier in IDENTIFIERS:
        headers = (
            {"x-device-id": identifier}
            if has_control_flag()
            else {"user-agent": f"Shop/5.2 (Mobile; device {identifier})"}
        )
        cluster.send_request("menu", "GET", "/menu", headers=headers)
    exported_text = cluster.export_text(len(IDENTIFIERS))
    stored_identifiers = [identifier for identifier in IDENTIFIERS if identifier in exported_text]
    raise Result(
        not stored_identifiers,
        "0 of 2 identifiers in `capture export`",
        f"{len(stored_identifiers)} of 2 {stored_identifiers}",
    )


case.run_test(test_case)
