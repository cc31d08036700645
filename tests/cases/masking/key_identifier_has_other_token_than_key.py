"""RETEST-5: under masking version 8, a value and its leading words get different tokens.

Trigger:  a license key is `key_ID_SECRET`, and a row has its public part, `key_ID`. The service looks the row up by that.
Expected: production's own version matches on every request, and the gate passes.
Cause:    `match_constant_prefix` (`masking/src/token/prefix.rs`) keeps `key` before 16 characters, and tokenizes it
          before fewer.
--control uses the prefix `lic`.
"""

import hashlib

from cluster import IS_CONTROL, Response
from user_cluster import Case, exit_with_result

PREFIX = "lic" if IS_CONTROL else "key"
DIGESTS = [hashlib.sha256(bytes([index])).hexdigest() for index in range(15)]
ROWS = ", ".join(f"('{PREFIX}_{digest[:8]}', 5)" for digest in DIGESTS)
case = Case(
    schema=f"""
CREATE TABLE licenses (public_id text PRIMARY KEY, seat_count int);
INSERT INTO licenses VALUES {ROWS};
""",
    policy="""
inbound."POST /activations".keep = ["response.seat_count"]
table.licenses.keep = ["seat_count"]
""",
)


@case.add_route("POST /activations")
def activate_license(request):
    public_id = request.parse_json()["license"].rpartition("_")[0]
    rows = request.execute_sql("SELECT seat_count FROM licenses WHERE public_id = %s", public_id)
    return dict(rows[0]) if rows else Response({}, 404)


def test_case(cluster):
    for digest in DIGESTS:
        body = {"license": f"{PREFIX}_{digest[:8]}_{digest[8:40]}"}
        cluster.send_request("activate", "POST", "/activations", body)
    outcomes = dict(cluster.replay_traffic("v1")["activate"])
    exit_with_result([{"match": len(DIGESTS)}, 0], [outcomes, cluster.run_gate()])


case.run_test(test_case)
