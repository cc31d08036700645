"""ADMIN-5: a draft from an OpenAPI file keeps exact coordinates as times and amounts.

Trigger: `policy suggest --openapi` with GeoJSON-style fields: `position`, `points`, `route.start`
and `route.end` are arrays of `type: number, format: double`. The draft is used unedited.
Expected: as from a sample (LEAK-6), they are masked. "A `position` is an integer of up to 6 digits."
Actual: the draft keeps all four, `policy check --openapi` has no finding about them, and the
saved capture has the customer's position to 10 cm.
Cause: `expand_schema` (crates/audit/src/sample/openapi.rs) gives every `number` the placeholder 1,
which `fits_kind` takes for a valid ordinal, amount and duration.

--control drafts from a HAR file with the same request.
"""

import json

from deployment import IS_CONTROL, Deployment, run_check, wait_until

BODY = {
    "position": [55.971229, -2.811257],
    "points": [[55.972331, -2.812468]],
    "route": {"start": [56.031217, -2.821243], "end": [56.034519, -2.829871]},
}
POSITION_SCHEMA = {"type": "array", "items": {"type": "number", "format": "double"}}
BODY_SCHEMA = {
    "properties": {
        "position": POSITION_SCHEMA,
        "points": {"type": "array", "items": POSITION_SCHEMA},
        "route": {"properties": {"start": POSITION_SCHEMA, "end": POSITION_SCHEMA}},
    }
}
OPERATION = {"requestBody": {"content": {"application/json": {"schema": BODY_SCHEMA}}}}
DESCRIPTION = {"openapi": "3.0.3", "paths": {"/deliveries/{delivery_id}": {"post": OPERATION}}}
REQUEST = {
    "method": "POST",
    "url": "http://shop.example/deliveries/7",
    "postData": {"mimeType": "application/json", "text": json.dumps(BODY)},
}
ARCHIVE = {"log": {"entries": [{"request": REQUEST}]}}
LATITUDES = ["55.971229", "55.972331", "56.031217", "56.034519"]


def check_draft():
    with Deployment(log_count=1) as deployment:
        option, source = ("--har", ARCHIVE) if IS_CONTROL else ("--openapi", DESCRIPTION)
        (deployment.directory / "source.json").write_text(json.dumps(source))
        deployment.policy = deployment.run_command(
            "policy", "suggest", option, "source.json"
        ).stdout
        deployment.start_cluster()
        print(deployment.policy, deployment.run_command("policy", "check", option, "source.json"))
        deployment.send_request("POST", "/deliveries/7", "customer-1", BODY)
        export = wait_until(lambda: deployment.run_command("capture", "export").stdout, "a capture")
        stored_values = [value for value in LATITUDES if value in export]
        return not stored_values, "no exact latitude in the capture", stored_values


run_check(check_draft)
