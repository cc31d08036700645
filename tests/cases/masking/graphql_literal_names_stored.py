"""LEAK-8: with `keep = ["request.query"]`, GraphQL string literals with a person's name or
position are stored in clear.

Trigger: the rule that docs/formats.md describes, and the mutation
  register(name: {first: "Morwenna", last: "Tregarthen"}, giftFor: "Jowan", start:
  "55.971234,-2.812345")
Expected: only ID, amount, enum or time literals "with nothing personal above" them are kept.
These are none of the four, and `name` is above two of them. With the arguments `given`,
`family`, `recipient` and `spot` (--control), all are tokenized.
Actual: `capture export` has all four in clear, and `policy check` on the same request exits
with 0 without a warning.
Cause: `is_safe_argument` (crates/masking/src/format/graphql/document.rs:140-144) accepts a
string literal for `SafeKind::Amount` and `SafeKind::Time` without testing that it is a number
or a time. `first` and `last` are AMOUNT_WORDS, and `for` and `start` are TIME_WORDS
(crates/masking/src/sensitivity.rs:33,51). `classify_path` (sensitivity.rs:127) forgets the
parent `name`. The literal is copied at document.rs:113 without `choose_action`, so `policy
check` never sees it.
"""

import json

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

VALUES = ["Morwenna", "Tregarthen", "Jowan", "55.971234,-2.812345"]
case = Case(policy='[inbound."POST /graphql"]\nkeep = ["request.query"]\n')


@case.add_route("POST /graphql")
def execute_operation(request):
    return Response({"data": {"register": {"id": "1"}}})


def test_case(cluster):
    names = (
        ["given", "family", "recipient", "spot"]
        if has_control_flag()
        else ["first", "last", "giftFor", "start"]
    )
    arguments = [f'{name}: "{value}"' for name, value in zip(names, VALUES, strict=False)]
    body = {
        "query": "mutation {{ register(name: {{{}, {}}}, {}, {}) {{ id }} }}".format(*arguments)
    }
    entry = {
        "request": {
            "method": "POST",
            "url": "https://shop.test/graphql",
            "postData": {"mimeType": "application/json", "text": json.dumps(body)},
        }
    }
    (cluster.directory / "browser.har").write_text(json.dumps({"log": {"entries": [entry]}}))
    check = cluster.run_process("policy", "check", "--har", "browser.har")
    print(check.stdout)
    cluster.send_request("register", "POST", "/graphql", body)
    exported_text = cluster.export_text(1)
    stored_values = [value for value in VALUES if value in exported_text]
    raise Result(
        not stored_values,
        "0 of 4 literals in `capture export`",
        f"{len(stored_values)} of 4 {stored_values}, `policy check` exits with {check.returncode}",
    )


case.run_test(test_case)
