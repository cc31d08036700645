"""RETEST-9: masking version 8 stores a name in clear if it looks like a constant prefix.

Trigger:  a field without a rule has a file name that begins with the name Sid, Tok or Key,
          followed by `_` and 16 letters, digits, `-` or `_`.
Expected: no word of the field is stored in clear.
Cause:    `match_constant_prefix` (`masking/src/token/prefix.rs`) does not require the rest to look random, and ignores case.
--control uses other names.
"""

import json

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

NAMES = ["Ann", "Lim", "Lee"] if IS_CONTROL else ["Sid", "Tok", "Key"]
case = Case('inbound."POST /uploads" = {}')
case.add_route("POST /uploads")(lambda _request: {})


def test_case(cluster):
    for name in NAMES:
        cluster.send_request(
            "upload", "POST", "/uploads", {"full_name": f"{name}_Ramaswamy_passport.pdf"}
        )
    cluster.replay_traffic("v1")
    stored_text = json.dumps(cluster.export_captures())
    exit_with_result([], [name for name in NAMES if f"{name}_" in stored_text])


case.run_test(test_case)
