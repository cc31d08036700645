"""ADOPT-1: a value that follows from a session's random cookie is checked only for its format.

Trigger:  `POST /visits` sets a random cookie, and the next request stores its SHA-256. v2 hashes only its first half.
Expected: each second request is a mismatch.
Actual:   they match.
Baseline: the digest is that of a cookie that is not random.
"""

import hashlib
import secrets

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from cluster import Response
from user_cluster import Case

COOKIE_NAMES = select_variants(baseline="campaign", random_cookie="visitor")
case = Case(
    'shared.keep = ["cookie.campaign"]\ntable.views.keep = ["id"]'
    + declare_routes(["visits", *COOKIE_NAMES]),
    CANDIDATE_V2,
    schema="CREATE TABLE views (id serial PRIMARY KEY, digest text)",
)


@case.add_route("POST /visits")
def start_visit(request):
    return Response({}, headers={"set-cookie": f"visitor={secrets.token_hex(16)}; Path=/"})


@case.add_route("POST /{label}")
def log_view(request):
    cookie = request.cookies[COOKIE_NAMES[request.path_parameters["label"]]]
    content = cookie[: len(cookie) // 2] if request.is_regressed else cookie
    request.execute_sql(
        "INSERT INTO views (digest) VALUES (%s)", hashlib.sha256(content.encode()).hexdigest()
    )
    return {}


def test_case(cluster):
    for session, label in enumerate(list(COOKIE_NAMES) * 6, 1):
        response = cluster.send_request("unaffected", "POST", "/visits", session=session)
        headers = {"cookie": response.headers["set-cookie"].split(";")[0] + "; campaign=spring"}
        cluster.send_request(label, "POST", f"/{label}", headers=headers, session=session)
    check_wrong_candidate(cluster)


case.run_test(test_case)
