"""OPERATE-18: a size in the configuration is rounded to one decimal of a binary unit on its way
to the controller.

Trigger: `capture.max_body_bytes = "1100KB"`, `apply`, and a request body of 1,080,015 bytes.

Expected: the request is saved, because its body is below the limit.
Actual: the active limit is "1.0 MiB" (1,048,576 bytes), and the request is dropped as
`body_too_large`. "10MB" likewise becomes 9,961,472 bytes, and "1GB" 953.7 MiB.

Cause: `ByteSize` serializes to JSON as its rounded display text
(crates/config/src/capture.rs:32, sent by crates/cluster/src/client.rs `change_settings`).
Inferred: the sizes in a run's stored sections are rounded in the same way.

--control sets "1.5MiB", which that text represents exactly.
"""

import time

from deployment import IS_CONTROL, Deployment, run_check

POLICY = '[inbound."POST /uploads/{upload_id}"]\nkeep = ["path.upload_id", "request.content", "response.status"]\n'


def check_size():
    with Deployment(
        {"capture.max_body_bytes": "1.5MiB" if IS_CONTROL else "1100KB"}, policy=POLICY
    ) as deployment:
        deployment.start_cluster()
        active_limit = deployment.read_json("apply")["capture"]["max_body_bytes"]
        deployment.send_request("POST", "/uploads/1", "s1", {"content": "ab " * 360_000})
        time.sleep(4)
        ledger = deployment.read_json("ledger")["cluster"]
        return (
            ledger["saved"] == 1,
            "saved = 1",
            f"saved = {ledger['saved']}, dropped = {ledger['dropped']}, active limit {active_limit}",
        )


run_check(check_size)
