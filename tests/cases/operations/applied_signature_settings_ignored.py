"""OPERATE-7: a corrected `[signature.NAME]` section is accepted by `apply`, but no later run
uses it.

Trigger: the policy has `secret_variable = "DISPATCH_SECERT"`. The operator corrects the name,
uses `apply`, which reports a new settings version, and starts a new run. Any key that does not
affect masking behaves alike.

Expected: "policy.toml takes effect with `shadowtee apply`, a new snapshot and a new run".
Production's own version matches all 20 signed webhooks.
Actual: the new run still has the first text of the policy, so the service rejects every
webhook. These are 20 inconclusive verdicts.
Restarts do not help: only a change of the fingerprint does.

Cause: `apply_settings` (crates/controller/src/state/settings.rs:41-50) stores a policy's text
in a `PolicyPeriod` only when the fingerprint changes, and `start_run`
(crates/controller/src/state/runs.rs:53) copies the text from that period. The fingerprint
leaves out the signing settings (crates/masking/src/signature/mod.rs:61), which the worker reads
from `run.policy.text`.

--control has the right name from the start.
"""

import hmac
import json
import time

from deployment import IS_CONTROL, PRODUCTION_SECRET, Deployment, HarnessError, run_check

POLICY = """
[inbound."POST /webhooks/dispatch"]
keep = ["request.order_id", "response.status"]
[signature.dispatch]
header = "x-signature"
secret_variable = "DISPATCH_SECRET"
"""


def check_signature_settings():
    with Deployment(
        policy=POLICY if IS_CONTROL else POLICY.replace("SECRET", "SECERT")
    ) as deployment:
        deployment.start_cluster()
        (deployment.directory / "policy.toml").write_text(POLICY)
        print(deployment.run_command("apply").stdout.strip())
        time.sleep(3)
        deployment.run_command("run", "start")
        for order_id in range(20):
            body = {"order_id": order_id}
            signature = hmac.new(
                PRODUCTION_SECRET.encode(), json.dumps(body).encode(), "sha256"
            ).hexdigest()
            if (
                deployment.send_request(
                    "POST", "/webhooks/dispatch", f"s{order_id}", body, {"x-signature": signature}
                )[0]
                != 200
            ):
                raise HarnessError("production rejects the webhook")
        deployment.run_command("run", "stop", "--wait")
        verdict_counts = deployment.count_verdicts(1)
        return verdict_counts == {"match": 20}, "20 matches", verdict_counts


run_check(check_signature_settings)
