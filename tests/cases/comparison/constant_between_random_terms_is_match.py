"""REVIEW-12: a wrong constant between two random terms, or joined to one, is a match.

Trigger: the candidate has another amount or currency in a text that also has random parts:
between two Base64 values, after a random hexadecimal prefix and `_`, after a URL-safe token and
`-`, or between a varying number of words and a random reference.
Expected: every request is a mismatch. "In a text, a path or a token, only the terms that vary
are noise" (docs/comparison.md). The control never has another value in that term.
Actual: every request is a match, and `report --check` exits with 0.
Cause: for texts whose separators differ, `trim_shared_terms` (crates/diff/src/text.rs) keeps only
the common start and end, and all between them is one random term. `_` and `-` do not end a term
that looks random.

--control returns the constant in a field of its own.
"""

import base64
import random
import secrets

from cluster import IS_CONTROL
from verdict_cluster import Case


def create_base64():
    return base64.b64encode(secrets.token_bytes(48)).decode()


def create_words():
    return " ".join(random.choices(["red", "green", "blue", "amber"], k=random.randrange(2, 6)))


# By label: the function that formats the text, the correct constant and the wrong one.
FORMATS = {
    "signed": (lambda amount: f"{create_base64()} amount {amount} {create_base64()}", "10", "90"),
    "voucher": (lambda amount: f"{secrets.token_hex(8)}_{amount}", "1000", "9000"),
    "token": (lambda currency: f"{secrets.token_urlsafe(24)}-{currency}", "usd", "eur"),
    "note": (
        lambda state: f"{create_words()} {state} {secrets.token_hex(6)}",
        "approved",
        "refused",
    ),
}
case = Case(
    settings={"replay.call_window": '"1s"', "replay.candidate": '"v2"'},
    policy="".join(
        f'[inbound."GET /{label}"]\nkeep = ["response.text", "response.constant"]\n'
        for label in FORMATS
    ),
)


def get_text(request):
    format_text, correct_value, wrong_value = FORMATS[request.handler.path[1:]]
    constant = wrong_value if request.is_regressed else correct_value
    if IS_CONTROL:
        return {"text": format_text(correct_value), "constant": constant}
    return {"text": format_text(constant)}


for route_label in FORMATS:
    case.add_route(f"GET /{route_label}")(get_text)


def test_case(cluster):
    for _ in range(12):
        for label in FORMATS:
            cluster.send_request(label, "GET", f"/{label}")
    return cluster.check_regression()


case.run_test(test_case)
