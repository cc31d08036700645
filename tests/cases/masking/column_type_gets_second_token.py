"""LEAK-17: a value in an `hstore` or `macaddr` column gets another token in the snapshot than
in a capture.

Trigger: a request carries an email address, a phone number and a MAC address, and the service
looks each of them up in a row whose columns have the types `hstore` and `macaddr`. The policy
has no rule for any of them.
Expected: "a value has one token everywhere", so production's own version finds the row and the
request is a `match`, as it is with the types `jsonb` and `text` (--control).
Actual: all three lookups fail in the sandbox, and the verdict is inconclusive.
Cause: `write_other` (crates/masking/src/column.rs:287) tokenizes these types with
`write_words`, word by word. A capture's text is split into spans first, in which an email keeps
its top-level domain, a phone number is one integer, and `12:30` in a MAC address is a time."""

from cluster import Response
from masking_cluster import Case, Result, has_control_flag

VALUES = {"email": "morwenna@example.test", "phone": "+44 7700 900123", "mac": "b8:27:eb:a1:12:30"}
MAP_TYPE, ADDRESS_TYPE = ("jsonb", "text") if has_control_flag() else ("hstore", "macaddr")
case = Case(
    policy='[inbound."POST /lookups"]\n',
    schema=f"""
CREATE EXTENSION hstore;
CREATE TABLE devices (attributes {MAP_TYPE}, mac {ADDRESS_TYPE});
INSERT INTO devices VALUES (hstore(ARRAY['email', '{VALUES["email"]}', 'phone', '{VALUES["phone"]}'])::{MAP_TYPE}, '{VALUES["mac"]}');
""",
)


@case.add_route("POST /lookups")
def find_device(request):
    row = request.execute_sql("SELECT attributes::jsonb AS attributes, mac::text FROM devices")[0]
    stored_values = [*row["attributes"].values(), row["mac"]]
    return Response({name: value in stored_values for name, value in request.parse_json().items()})


def test_case(cluster):
    assert all(cluster.send_request("lookup", "POST", "/lookups", VALUES).parse_json().values()), (
        "production does not find the row"
    )
    outcomes = dict(cluster.replay_traffic("v1")["lookup"])
    fields = [difference["field"] for difference in cluster.verdicts[0]["differences"]]
    raise Result(outcomes == {"match": 1}, "1 match", f"{outcomes}, lookups that failed: {fields}")


case.run_test(test_case)
