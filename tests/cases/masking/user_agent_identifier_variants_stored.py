"""REVIEW-33 (variant of LEAK-21): a device's identifier in `User-Agent` is still stored.

Trigger:  under the default policy, `User-Agent` has an IMEI or an account number after a `/`, a
          MAC address with hyphens, or coordinates.
Expected: each is tokenized (docs/masking.md: "and so is a device's identifier in `User-Agent`").
Actual:   `capture export` has all four in clear.
Cause:    `Grammar::allows_span` (crates/masking/src/format/protocol.rs) takes an integer of any
          length after `/` for a version, knows only MAC addresses with colons, and keeps every
          decimal.
Control:  the values are in another header.
"""

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

VALUES = ["356938035643817", "48211937", "a4-83-e7-12-9c-0b", "51.507412,-0.127823"]
TEMPLATES = ["Shop/1.2 device/{}", "Shop/1.2 user/{}", "Shop/1.2 (Windows; {})", "Shop/1.2 ({})"]
case = Case(policy='[inbound."GET /menu"]\n')


@case.add_route("GET /menu")
def get_menu(request):
    return Response({})


def test_case(cluster):
    name = "x-client" if has_control_flag() else "user-agent"
    for template, value in zip(TEMPLATES, VALUES, strict=True):
        cluster.send_request("menu", "GET", "/menu", None, {name: template.format(value)})
    exported_text = cluster.export_text(len(VALUES))
    stored_values = [value for value in VALUES if value in exported_text]
    raise Result(
        not stored_values,
        f"0 of {len(VALUES)} values in `capture export`",
        f"{len(stored_values)} {stored_values}",
    )


case.run_test(test_case)
