"""LEAK-16: outside 15 countries, a phone number with and without its `+` gets two unrelated
tokens.

Trigger: one request has a Polish, Swedish, Belgian, Swiss or Portuguese mobile number as
`+48601234567`, and another has it as `48601234567`, as SMS providers' callbacks and a service's
normalized column do. The service removes the `+` and compares them.
Expected: "`+44 7700 900123`, `07700900123` and `447700900123` agree" (docs/masking.md, Tokens),
which names no countries. British, French, Spanish, Dutch and Irish numbers do agree
(--control).
Actual: 5 of 5 pairs have different digits in `capture export`.
Cause: `write_grouped_digits` (crates/masking/src/token/number.rs:89) splits off every calling
code after a `+`, but `write_integer` (number.rs:67) splits it off only for the entries of
MOBILE_FORMATS (number.rs:32), and otherwise permutes the whole number."""

import json

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

NUMBERS = ["48601234567", "46701234567", "32470123456", "41781234567", "351912345678"]
CONTROL_NUMBERS = ["447700900123", "33612345678", "34612345678", "31612345678", "353851234567"]
case = Case(policy='[inbound."POST /messages"]\n')


@case.add_route("POST /messages")
def create_message(request):
    return Response({}, 201)


def test_case(cluster):
    numbers = CONTROL_NUMBERS if has_control_flag() else NUMBERS
    for number in numbers:
        cluster.send_request(
            "with_plus", "POST", "/messages", {"phone": f"+{number}"}, session="one"
        )
        cluster.send_request("without_plus", "POST", "/messages", {"phone": number}, session="one")
    captures = [json.loads(line) for line in cluster.export_text(2 * len(numbers)).splitlines()]
    tokens = [json.loads(capture["request"]["body"])["phone"] for capture in captures]
    different_pairs = [
        pair for pair in zip(tokens[::2], tokens[1::2], strict=False) if pair[0] != f"+{pair[1]}"
    ]
    raise Result(
        not different_pairs,
        f"0 of {len(numbers)} numbers have two tokens",
        f"{len(different_pairs)} have: {different_pairs}",
    )


case.run_test(test_case)
