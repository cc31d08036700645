"""ADMIN-6: `policy suggest --openapi` silently misreads common OpenAPI forms.

Trigger: `in: formData` parameters (OpenAPI 2), a YAML merge key, a path's own `servers`, an
object as an exploded query parameter, `type: ["null", "integer"]`, and an XML body.
Expected: each `quantity` or `limit` is kept under its real selector and route, as in the plain form.
Actual: the field is missing, tokenized or under a selector or route that no request has. So the
service gets a token for a quantity, or the request is dropped as `undeclared_route`.
Cause: crates/audit/src/sample/openapi.rs ignores `formData`, `style`, `explode`, `xml` and every
`servers` but the document's, never calls `apply_merge`, and reads only the first of several types.

--control writes each description in its plain form.
"""

import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

from case_support import exit_with_summary

BINARY = Path(os.environ.get("SHADOWTEE", "target/release/shadowtee")).resolve()
IS_CONTROL = "--control" in sys.argv
SCHEMA = "{properties: {quantity: {type: integer}}}"


def format_body(schema, media_type="application/json"):
    return f"requestBody: {{content: {{{media_type}: {{schema: {schema}}}}}}}"


# The operation on POST /carts, its plain form, and the correct route and selector.
CASES = {
    "formData": (
        "parameters: [{name: quantity, in: formData, type: integer}]",
        format_body(SCHEMA, "application/x-www-form-urlencoded"),
        "request.quantity",
    ),
    "merge key": (
        format_body("{properties: {<<: *line}}"),
        format_body("{properties: *line}"),
        "request.quantity",
    ),
    "exploded object": (
        f"parameters: [{{name: paging, in: query, schema: {SCHEMA}}}]",
        "parameters: [{name: quantity, in: query, schema: {type: integer}}]",
        "query.quantity",
    ),
    "null first": (
        format_body('{properties: {quantity: {type: ["null", integer]}}}'),
        format_body('{properties: {quantity: {type: [integer, "null"]}}}'),
        "request.quantity",
    ),
    "XML root": (
        format_body("{xml: {name: line}, properties: *line}", "application/xml"),
        format_body("{properties: {line: {properties: *line}}}", "application/xml"),
        "request.line.quantity",
    ),
    "servers": (
        f"servers: [{{url: /v2}}], {format_body(SCHEMA)}",
        format_body(SCHEMA),
        "request.quantity",
    ),
}


def is_drafted(directory, name, operation, selector):
    has_server = name == "servers"
    path = Path(directory) / "api.yaml"
    path.write_text(
        "x-line: &line {quantity: {type: integer}}\n"
        + ("servers: [{url: /v2}]\n" if has_server and IS_CONTROL else "")
        + f"paths: {{/carts: {{post: {{{operation}}}}}}}\n"
    )
    command = [BINARY, "policy", "suggest", "--openapi", path]
    draft = subprocess.check_output(command, cwd=directory, text=True)
    route = "POST /v2/carts" if has_server else "POST /carts"
    policy = tomllib.loads(draft)
    decisions = [item for item in policy.get("decision", {}).values() if item["action"] == "keep"]
    selectors = [name for item in decisions for name in item.get("inbound", {}).get(route, [])]
    return selector in selectors + policy.get("inbound", {}).get(route, {}).get("keep", [])


with tempfile.TemporaryDirectory() as directory:
    misread_names = [
        name
        for name, (operation, plain_operation, selector) in CASES.items()
        if not is_drafted(directory, name, plain_operation if IS_CONTROL else operation, selector)
    ]
exit_with_summary(not misread_names, f"expected no misread form; actual {misread_names}")
