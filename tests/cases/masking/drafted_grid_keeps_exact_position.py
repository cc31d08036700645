"""LEAK-13: `policy suggest` drafts a grid of 0.01 for coordinates that are not in degrees,
which stores them exactly.

Trigger: a HAR file whose couriers report `lat` and `lng` as integers in microdegrees, and
GeoJSON `coordinates` in metres of the British National Grid. The draft is applied unchanged.
Expected: the stored position is "to about 1 km", as the draft's comment says and as it is for
degrees (--control), or it is tokenized.
Actual: `policy check` exits with 0 without a warning, and `capture export` has all four numbers
unchanged.
Cause: `classify_field` (crates/audit/src/suggest/classify.rs:155) chooses COORDINATE by the
name alone, although every sampled value is outside -180 to 180. `classify_column`
(crates/audit/src/suggest/tables.rs) does so for every `geometry` column, whatever its SRID
(inferred)."""

import json

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

case = Case(policy="")


def build_position(index):
    if has_control_flag():
        return {
            "lat": 55.971234 + index / 997,
            "lng": -2.812345 - index / 997,
            "coordinates": [-2.822345 - index / 997, 55.961234 + index / 997],
        }
    return {
        "lat": 55971234 + 1009 * index,
        "lng": -2812345 - 1013 * index,
        "coordinates": [348213.5 + 97 * index, 682957.25 + 89 * index],
    }


def list_numbers(position):
    return [position["lat"], position["lng"], *position["coordinates"]]


@case.add_route("POST /locations")
def update_location(request):
    return Response({}, 201)


def test_case(cluster):
    entries = [
        {
            "request": {
                "method": "POST",
                "url": "https://shop.test/locations",
                "postData": {
                    "mimeType": "application/json",
                    "text": json.dumps(build_position(index)),
                },
            }
        }
        for index in range(12)
    ]
    (cluster.directory / "browser.har").write_text(json.dumps({"log": {"entries": entries}}))
    draft = cluster.run_command("policy", "suggest", "--har", "browser.har")
    (cluster.directory / "policy.toml").write_text(draft)
    check = cluster.run_process("policy", "check", "--har", "browser.har")
    print(draft, check.stdout, sep="\n")
    cluster.start_shadow_or_exit()
    position = build_position(77)
    cluster.send_request("location", "POST", "/locations", position)
    stored_position = json.loads(json.loads(cluster.export_text(1))["request"]["body"])
    exact_count = sum(
        sent == stored
        for sent, stored in zip(list_numbers(position), list_numbers(stored_position), strict=False)
    )
    raise Result(
        exact_count == 0 or check.returncode == 1,
        "0 of 4 coordinates stored exactly, or `policy check` exits with 1",
        f"{exact_count} of 4 {stored_position}, `policy check` exits with {check.returncode}",
    )


case.run_test(test_case, starts_shadow=False)
