"""LEAK-7: `policy check` accepts a wildcard `keep` that selects health data, identity numbers
and credentials.

Trigger: `keep = ["body.**.id", "body.**.status", "request.*"]`, checked against a HAR file in
which those rules select `session.id`, `hiv.status`, `passport_no`, `national_insurance_number`,
`driver_license` and `session_key`.
Expected: exit status 1, as when `keep` lists the same fields by name (--control).
Actual: "Errors: 0", no warning, exit status 0, and `capture export` has all six values in
clear.
Cause: `check_kept_value` (crates/audit/src/check/kept.rs:77-78) returns nothing for a sampled
field whose path is `Identity` or `SpecialCategory`, because "`check_keep_rules` has reported
these". That function (line 53) judges only the selector's own text, in which a wildcard stands
for the sensitive name. The masker's skip list for `*` (crates/masking/src/names.rs:25) is
shorter than the checker's vocabulary, and does not apply to `**.NAME`
(crates/masking/src/policy/cursor.rs:124-129)."""

import json

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

BODY = {
    "id": 7,
    "status": "new",
    "session": {"id": "k3v9x2m8q7w1z5r4t6y0"},
    "hiv": {"status": "positive"},
    "passport_no": "533380006",
    "national_insurance_number": "QQ123456C",
    "driver_license": "TREGA853210M99AB",
    "session_key": "p0o9i8u7y6t5r4e3w2q1",
}
VALUES = [BODY["session"]["id"], BODY["hiv"]["status"], *list(BODY.values())[4:]]
NAMED_SELECTORS = [
    "request.session.id",
    "request.hiv.status",
    *(f"request.{name}" for name in list(BODY)[4:]),
]
SELECTORS = NAMED_SELECTORS if has_control_flag() else ["body.**.id", "body.**.status", "request.*"]
case = Case(policy=f'[inbound."POST /couriers"]\nkeep = {json.dumps(SELECTORS)}\n')


@case.add_route("POST /couriers")
def create_courier(request):
    return Response({}, 201)


def test_case(cluster):
    entry = {
        "request": {
            "method": "POST",
            "url": "https://shop.test/couriers",
            "postData": {"mimeType": "application/json", "text": json.dumps(BODY)},
        }
    }
    (cluster.directory / "browser.har").write_text(json.dumps({"log": {"entries": [entry]}}))
    check = cluster.run_process("policy", "check", "--har", "browser.har")
    print(check.stdout)
    cluster.send_request("courier", "POST", "/couriers", BODY)
    exported_text = cluster.export_text(1)
    stored_count = sum(value in exported_text for value in VALUES)
    raise Result(
        check.returncode == 1 or stored_count == 0,
        "`policy check` exits with 1, or 0 of 6 values are stored",
        f"it exits with {check.returncode}, and {stored_count} of 6 values are stored",
    )


case.run_test(test_case)
