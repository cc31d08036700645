"""LIMIT-10: a test file confirms a guess of a word that the control printed.

Trigger:  the service returns a constant name in a tokenized field. A reader of the exported file hashes that name.
Expected: the file lacks the digest.
Actual:   it has the digest, followed by the name's token.
Baseline: a name that only the request has.

It needs the program `zstd`.
"""

import hashlib
import subprocess

from baseline_checks import check_variants, select_variants
from user_cluster import Case, HarnessError

NAMES = select_variants(baseline="Valdorsen", printed="Quillfeather")
WORD_SCOPE = b"\0"
case = Case('[inbound."POST /messages"]')
case.add_route("POST /messages")(lambda request: {"author": "Quillfeather"})


def test_case(cluster):
    cluster.send_request("message", "POST", "/messages", {"recipient": "Valdorsen"})
    if cluster.replay_traffic("v1")["message"] != {"match": 1}:
        raise HarnessError("the unchanged version does not match")
    cluster.run_command("export", "--sample", "1", "--output", "sample.shadowtee")
    content = subprocess.check_output(["zstd", "-dc", cluster.directory / "sample.shadowtee"])
    digests = {
        label: hashlib.sha256(WORD_SCOPE + it.encode()).digest() for label, it in NAMES.items()
    }
    check_variants(
        {label: {"has_digest": it in content} for label, it in digests.items()},
        {"has_digest": False},
    )


case.run_test(test_case)
