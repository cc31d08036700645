"""LEAK-23: a special-category boolean stays `true` if its text has white space or a second
value.

Trigger: under the default policy, an indented XML body with `<is_pregnant>` and `true` on
separate lines (xs:boolean collapses white space), and a form with `has_allergy=true,false`,
which is how a checked ASP.NET checkbox and its hidden field are joined.
Expected: both become `false`, as the exact text `true` does (--control).
Actual: `capture export` has `true` for both.
Cause: `mask_value` (crates/masking/src/walker.rs:201) replaces only a text that equals `true`.
Any other text is tokenized by word, and `true` is one of the FIXED_WORDS
(crates/masking/src/token/word.rs:17), which are their own tokens."""

import json

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

case = Case(policy='[inbound."POST /profiles"]\n')


@case.add_route("POST /profiles")
def create_profile(request):
    return Response({}, 201)


def test_case(cluster):
    xml_text, form_text = (
        ("true", "true") if has_control_flag() else ("\n    true\n  ", "true%2Cfalse")
    )
    cluster.send_request(
        "xml",
        "POST",
        "/profiles",
        f"<profile>\n  <is_pregnant>{xml_text}</is_pregnant>\n</profile>",
        {"content-type": "application/xml"},
    )
    cluster.send_request(
        "form",
        "POST",
        "/profiles",
        f"has_allergy={form_text}",
        {"content-type": "application/x-www-form-urlencoded"},
    )
    bodies = [json.loads(line)["request"]["body"] for line in cluster.export_text(2).splitlines()]
    stored_bodies = [body for body in bodies if "true" in body]
    raise Result(
        not stored_bodies, "0 of 2 bodies have `true`", f"{len(stored_bodies)} of 2 {stored_bodies}"
    )


case.run_test(test_case)
