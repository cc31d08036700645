"""USER-19: `policy suggest` keeps street addresses, names and exact coordinates, and calls them
"timestamp" or "amount".

docs/masking.md: it keeps only fields "whose sampled values fit the name".
Trigger: a delivery has `start` ("12 Marzipan Crescent"), `end` ([latitude, longitude]),
`ordered_for` (a first name) and the courier's `position` ([longitude, latitude]).
Expected: none of them is stored as it is, since none is a time or an amount.
Actual: the draft keeps all four, `policy check` exits with 0, and every value is saved in
clear.
Cause: `classify_field` (crates/audit/src/suggest/classify.rs:166) keeps a field that is named
like a time unless it `has_prose`, which is false for any text with a digit and for one word
(classify.rs:98). No value is parsed as a time. `position` is in `AMOUNT_WORDS`
(crates/masking/src/sensitivity.rs), and is not among the `COORDINATE_WORDS`.
--control: the fields are named `origin`, `destination`, `recipient` and `coordinates`.
"""

from cluster import IS_CONTROL
from drafted_policy import check_captures, start_with_draft, write_har
from user_cluster import Case

case = Case(policy="")
FIELD_NAMES = (
    ["origin", "destination", "recipient", "coordinates"]
    if IS_CONTROL
    else ["start", "end", "ordered_for", "position"]
)


def build_delivery(delivery_id):
    values = [
        f"{delivery_id} Marzipan Crescent",
        [float(f"52.3612{delivery_id}7"), -2.712345],
        ["Wilhelmina", "Bartholomew", "Perpetua"][delivery_id % 3],
        [float(f"-2.7198{delivery_id}3"), 52.368765],
    ]
    return dict(zip(FIELD_NAMES, values, strict=False))


@case.add_route("GET /deliveries/{delivery_id}")
def get_delivery(request):
    return build_delivery(int(request.path_parameters["delivery_id"]))


def test_case(cluster):
    write_har(
        cluster, [("GET", f"/deliveries/{delivery_id}", None) for delivery_id in range(10, 30)]
    )
    start_with_draft(cluster, "--har", "sample.har")
    deliveries = [
        cluster.send_request("delivery", "GET", f"/deliveries/{delivery_id}").parse_json()
        for delivery_id in range(30, 40)
    ]
    check_captures(
        cluster,
        {
            name: [
                str(delivery[name][0]) if isinstance(delivery[name], list) else delivery[name]
                for delivery in deliveries
            ]
            for name in FIELD_NAMES
        },
    )


case.run_test(test_case, starts_shadow=False)
