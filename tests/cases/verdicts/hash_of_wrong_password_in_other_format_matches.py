"""ROUTE-6: the salted hash of a wrong password matches if it has a pepper or an unknown format.

Trigger:  v2 hashes the password twice. The hash is `SALT:DIGEST`.
Expected: every request is a mismatch.
Actual:   every request matches.
Baseline: the hash has Django's format.
"""

import base64
import hashlib
import secrets

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from user_cluster import Case

FORMATS = select_variants(baseline="pbkdf2_sha256$1000${}${}", own_format="{}:{}")
case = Case(
    'table.users.keep = ["id"]' + declare_routes(FORMATS),
    CANDIDATE_V2,
    schema="CREATE TABLE users (id serial PRIMARY KEY, email text, password_hash text)",
)


@case.add_route("POST /{label}")
def create_user(request):
    form, salt = request.parse_json(), secrets.token_hex(8)
    content = form["password"].encode()
    for _ in range(2 if request.is_regressed else 1):
        content = hashlib.pbkdf2_hmac("sha256", content, salt.encode(), 1000)
    password_hash = FORMATS[request.path_parameters["label"]].format(
        salt, base64.b64encode(content).decode()
    )
    request.execute_sql("INSERT INTO users VALUES (DEFAULT, %s, %s)", form["email"], password_hash)
    return {}


def test_case(cluster):
    for index, label in enumerate(list(FORMATS) * 5):
        form = {"email": f"user{index}@shop.test", "password": secrets.token_hex(8)}
        cluster.send_request(label, "POST", f"/{label}", form)
    check_wrong_candidate(cluster)


case.run_test(test_case)
