"""With the default policy, personal values in JSON keys, and emoji in values, must be
masked."""

import json

from stress_cluster import (
    exit_with_result,
    run_shadowtee,
)

keys = [
    "john.ravenscroft",
    "山田太郎",
    "10.2.30.4",
    "Hargreaves_passport.pdf",
    "xKp3QmZrTbWnLs9VcYdHfGj2AeBu",
]
body = json.dumps({"entries": dict.fromkeys(keys, 1), "note": "🤰💊🏥"}, ensure_ascii=False)
masked_body = run_shadowtee(
    "mask",
    "--key-file",
    "masking.key",
    "--content-type",
    "application/json",
    input=body,
    check=True,
).stdout
leaked_values = [value for value in [*keys, "🤰💊🏥"] if value in masked_body]
exit_with_result(not leaked_values, f"unmasked: {leaked_values}")
