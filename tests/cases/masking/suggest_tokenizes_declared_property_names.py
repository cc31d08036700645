"""A draft must not rename the declared properties of an OpenAPI object, and must pass `policy
check` against the same file."""

import json

from stress_cluster import (
    exit_with_result,
    run_shadowtee,
    write_file,
)

failures = {}
for name in ("thumb_1024", "threeds2.fingerprint", "iso_3166", "address_line_1"):
    details = {
        "type": "object",
        "additionalProperties": False,
        "properties": {"order_id": {"type": "string"}, name: {"type": "string"}},
    }
    body = {
        "content": {
            "application/json": {"schema": {"type": "object", "properties": {"details": details}}}
        }
    }
    paths = {"/a": {"post": {"requestBody": body, "responses": {"200": {"description": "OK"}}}}}
    write_file(
        "api.json",
        json.dumps({"openapi": "3.0.3", "info": {"title": "API", "version": "1"}, "paths": paths}),
    )
    write_file(
        "policy.toml",
        run_shadowtee("policy", "suggest", "--openapi", "api.json", check=True).stdout,
    )
    masked_body = run_shadowtee(
        "mask",
        "--key-file",
        "masking.key",
        "--policy",
        "policy.toml",
        "--route",
        "POST /a",
        "--content-type",
        "application/json",
        input='{"details":{"order_id":"7"}}',
    ).stdout
    check_status = run_shadowtee("policy", "check", "--openapi", "api.json").returncode
    if "order_id" not in masked_body or check_status:
        failures[name] = (masked_body, check_status)
exit_with_result(not failures, f"(masked body, check exit status) by sibling property: {failures}")
