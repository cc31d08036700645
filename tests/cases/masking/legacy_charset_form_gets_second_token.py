"""LEAK-19: in a form with a legacy charset, a name gets another token than in JSON.

Trigger: the same 8 Polish names are posted as JSON, and as a form with `charset=windows-1250`.
Expected: one token for each name. "A body becomes UTF-8 if its charset lacks a character of a
token" (docs/masking.md). With `charset=utf-8` the tokens agree (--control).
Actual: the form keeps its charset, and has a numeric character reference as text, such as
`Ar&#265;cejrxkr` for `Ar\\u0109cejrxkr`. Which names are affected depends on the key; most are.
Cause: `mask_encoded` and `write_escaped` (crates/masking/src/format/percent.rs:80,127) ignore
the flag with which `encode` reports an unmappable character. The result is ASCII, so
`encode_text` (crates/masking/src/format/body.rs:154) sees nothing to transcode."""

import json
import re
from urllib.parse import parse_qs, urlencode

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

NAMES = [
    "Ma\u0142gorzata \u017buk",
    "\u0141ukasz D\u0105b",
    "Bo\u017cena Wr\u00f3bel",
    "Micha\u0142 Ko\u015b",
    "El\u017cbieta B\u0105k",
    "Pawe\u0142 S\u0119k",
    "Gra\u017cyna \u015al\u0105zak",
    "Rafa\u0142 G\u0119\u015b",
]
case = Case(policy='[inbound."POST /customers"]\n')


@case.add_route("POST /customers")
def create_customer(request):
    return Response({}, 201)


def test_case(cluster):
    charset = "utf-8" if has_control_flag() else "windows-1250"
    for name in NAMES:
        cluster.send_request("json", "POST", "/customers", {"name": name}, session="one")
        cluster.send_request(
            "form",
            "POST",
            "/customers",
            urlencode({"name": name}, encoding=charset),
            {"content-type": f"application/x-www-form-urlencoded; charset={charset}"},
            session="one",
        )
    requests = [
        json.loads(line)["request"] for line in cluster.export_text(2 * len(NAMES)).splitlines()
    ]
    different_pairs = []
    for json_request, form_request in zip(requests[::2], requests[1::2], strict=False):
        stored_charset = re.search(r"charset=(.+)", dict(form_request["headers"])["content-type"])[
            1
        ]
        pair = (
            json.loads(json_request["body"])["name"],
            parse_qs(form_request["body"], encoding=stored_charset)["name"][0],
        )
        if pair[0] != pair[1]:
            different_pairs.append(pair)
    raise Result(
        not different_pairs,
        f"0 of {len(NAMES)} names have two tokens",
        f"{len(different_pairs)} have, such as {different_pairs[:1]!a}",
    )


case.run_test(test_case)
