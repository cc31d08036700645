"""LEAK-6: `policy suggest` keeps names, street addresses and exact coordinates, and `policy
check` accepts the draft.

Trigger: a HAR file of 12 ordinary orders with these fields, and the draft applied unchanged:
  gift_from, gift_for     a first name                      drafted as `keep`, "timestamp"
  pickup_at, route.start  a street address with its number  drafted as `keep`, "timestamp"
  route.end               "LATITUDE,LONGITUDE"              drafted as `keep`, "timestamp"
  courier.position        [LATITUDE, LONGITUDE]             drafted as `keep`, "amount"
Expected: docs/masking.md drafts `keep` only for fields "whose sampled values fit the name", and
`generalize` for coordinates. None of these values is a time. With other names for the same
values (--control), none is stored.
Actual: all six are kept, `policy check` exits with 0, and `capture export` has a later
customer's values in clear.
Cause: `classify_field` (crates/audit/src/suggest/classify.rs:166) keeps every field whose last
word is in TIME_WORDS (crates/masking/src/sensitivity.rs:51: at, end, for, from, on, start, ...)
unless `has_prose`, which is false for a single word and for any text with a digit
(classify.rs:96-98). The values are never parsed as times. Line 159 keeps any number in
`position` or `points` (AMOUNT_WORDS), and `check_kept_value`
(crates/audit/src/check/kept.rs:61) has no error for any of these."""

import json

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

FIRST_NAMES = [
    "Jowan",
    "Elowen",
    "Kerensa",
    "Denzel",
    "Tamsin",
    "Perran",
    "Lowenna",
    "Cador",
    "Senara",
    "Jago",
    "Merryn",
    "Talan",
]
FIELD_NAMES = ["gift_from", "gift_for", "pickup_at", "start", "end", "position"]
CONTROL_FIELD_NAMES = [
    "gift_sender",
    "gift_recipient",
    "pickup_spot",
    "departure_spot",
    "arrival_spot",
    "coordinates",
]
case = Case(policy="")


def build_order(sender, recipient, index):
    """Return the request body, and its personal values by field name."""
    names = CONTROL_FIELD_NAMES if has_control_flag() else FIELD_NAMES
    values = [
        sender,
        recipient,
        f"{index + 14} Harbour Road, Gullane",
        f"{index + 203} Saltcoats Lane, Aberlady",
        f"56.03{index:02}17,-2.82{index:02}43",
        [float(f"55.97{index:02}29"), float(f"-2.81{index:02}57")],
    ]
    fields = list(zip(names, values, strict=False))
    return {
        "total_cents": 1250,
        **dict(fields[:3]),
        "route": dict(fields[3:5]),
        "courier": dict(fields[5:]),
    }, dict(fields)


@case.add_route("POST /orders")
def create_order(request):
    return Response({"status": "accepted"}, 201)


def test_case(cluster):
    bodies = [
        build_order(name, FIRST_NAMES[index - 1], index)[0]
        for index, name in enumerate(FIRST_NAMES)
    ]
    entries = [
        {
            "request": {
                "method": "POST",
                "url": "https://shop.test/orders",
                "postData": {"mimeType": "application/json", "text": json.dumps(body)},
            },
            "response": {
                "content": {"mimeType": "application/json", "text": '{"status": "accepted"}'}
            },
        }
        for body in bodies
    ]
    (cluster.directory / "browser.har").write_text(json.dumps({"log": {"entries": entries}}))
    draft = cluster.run_command("policy", "suggest", "--har", "browser.har")
    (cluster.directory / "policy.toml").write_text(draft)
    check = cluster.run_process("policy", "check", "--har", "browser.har")
    print(draft, check.stdout, sep="\n")
    cluster.start_shadow_or_exit()
    body, values = build_order("Morwenna", "Tressa", 77)
    cluster.send_request("order", "POST", "/orders", body)
    exported_text = cluster.export_text(1)
    stored_fields = [
        name for name, value in values.items() if str(value).strip("[]") in exported_text
    ]
    raise Result(
        not stored_fields or check.returncode == 1,
        "0 of 6 personal values in `capture export`, or `policy check` exits with 1",
        f"{len(stored_fields)} of 6 {stored_fields}, `policy check` exits with {check.returncode}",
    )


case.run_test(test_case, starts_shadow=False)
