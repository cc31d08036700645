"""LEAK-15: the password fields of Django's and Symfony's stock forms are tokenized, which the
key reverses, and not redacted.

Trigger: under the default policy, forms with `password1`, `password2`, `new_password1`
(django.contrib.auth) and `plainPassword[first]` (Symfony's RepeatedType).
Expected: each is stored as `Redacted-0000`, as `password`, `password_confirmation`,
`new_password` and `plainPassword` are (--control).
Actual: each is stored as the password's FF1 token, with its length and punctuation. The script
shows that the key's holder can confirm the password with `shadowtee mask`. A later login sends
`Redacted-0000`, which differs from the password of the sign-up.
Cause: `classify_name` (crates/masking/src/names.rs:118) requires the name to end with a suffix
of SECRET_SUFFIXES, and does not skip trailing digits as `classify_key` in sensitivity.rs does.
`compute_step` (crates/masking/src/policy/cursor.rs:136) does not pass the default redaction on
to the fields below.
"""

import json
import subprocess
from urllib.parse import parse_qsl, urlencode

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

PASSWORD = "Harbour-Light5"
NAMES = ["password1", "password2", "new_password1", "plainPassword[first]"]
CONTROL_NAMES = ["password", "password_confirmation", "new_password", "plainPassword"]
case = Case(policy='[inbound."POST /signup"]\n')


@case.add_route("POST /signup")
def create_account(request):
    return Response({}, 201)


def test_case(cluster):
    body = urlencode(dict.fromkeys(CONTROL_NAMES if has_control_flag() else NAMES, PASSWORD))
    cluster.send_request(
        "signup", "POST", "/signup", body, {"content-type": "application/x-www-form-urlencoded"}
    )
    stored_fields = dict(parse_qsl(json.loads(cluster.export_text(1))["request"]["body"]))
    token = subprocess.run(
        [cluster.binary, "mask", "--key-file", "masking.key", "--content-type", "text/plain"],
        input=PASSWORD,
        cwd=cluster.directory,
        capture_output=True,
        text=True,
        check=True,
    ).stdout
    tokenized_names = [name for name, value in stored_fields.items() if value == token]
    raise Result(
        not tokenized_names,
        "0 of 4 fields hold the password's token",
        f"{len(tokenized_names)} of 4: {stored_fields}",
    )


case.run_test(test_case)
