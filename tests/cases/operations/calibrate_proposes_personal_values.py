"""TOOL-7: `calibrate` unmasks inputs that docs/setup.md says it never does, and proposes them
without `--keep-unknown`.

Trigger: the service validates three inputs, so their tokens spoil the verdicts.
  request.zone        has the same number as request.address.postal_code
  request.label       has the same text as request.password
  request.owner.slug  is below a field that is named like a person
Control: the postal code has letters, the second field is request.username, and the parent is
request.patient.
Cause: audit/src/calibrate/candidates.rs. `list_candidates` links only tokens that are not
numbers, `add_captures` and `add_tables` skip every field whose action is not `tokenize`, and
`judge_names` applies `names_people` only to the last key."""

import re

from calibration import create_deployment, record_spoiled_run
from deployment import IS_CONTROL, run_check

POSTAL_CODE, SECRET_NAME, PARENT_NAME = (
    ("SW1A1AA", "username", "patient") if IS_CONTROL else (94107, "password", "owner")
)
BODIES = {
    "/quotes": {"zone": POSTAL_CODE, "address": {"postal_code": POSTAL_CODE}},
    "/keys": {"label": "hunter2x", SECRET_NAME: "hunter2x"},
    "/shops": {PARENT_NAME: {"slug": "jane-doe"}},
}


def check_proposal():
    policy = "".join(f'[inbound."POST {path}"]\n' for path in BODIES)
    with create_deployment(policy, [str(POSTAL_CODE), "hunter2x", "jane-doe"]) as deployment:
        record_spoiled_run(deployment, list(BODIES.items()))
        print(deployment.run_command("calibrate", timeout_seconds=400).stdout)
        path = deployment.directory / "policy.proposed.toml"
        selectors = re.findall(r'"(request\.[^"]*)"', path.read_text()) if path.exists() else []
        return not selectors, "no proposed `keep`", selectors


run_check(check_proposal)
