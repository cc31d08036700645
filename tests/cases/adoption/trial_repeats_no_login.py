"""ONBOARD-14: the trial of `setup` refuses every request that needs a login, and says that the draft is not ready.

Trigger:  The service keeps its logins in memory, or in rows whose tokens it cannot read, as Django does.
Expected: The control gives production's status to every tried request, as it does in a run.
Actual:   Each request is tried without the login that precedes it, and gets 403.
Cause:    `prepare_captures` (crates/shadowtee/src/commands/setup/trial.rs) makes each request a session.
Control:  The routes need no login.
"""

import re
import secrets

from cluster import IS_CONTROL, Cluster, Request, Response
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

USER_COUNT = 3
PAGE_PATHS = ["/profile", "/settings"]

case = Case(policy="")
session_cookies = set()


@case.add_route("POST /login")
def log_in(request: Request) -> Response:
    cookie = secrets.token_hex(16)
    session_cookies.add(cookie)
    return Response({}, headers={"set-cookie": f"sessionid={cookie}; Path=/"})


def get_page(request: Request) -> Response:
    is_allowed = IS_CONTROL or request.cookies["sessionid"] in session_cookies
    return Response({}, 200 if is_allowed else 403)


for page_path in PAGE_PATHS:
    case.add_route(f"GET {page_path}")(get_page)


def send_traffic(cluster: Cluster) -> None:
    for _ in range(USER_COUNT):
        login = cluster.send_request("login", "POST", "/login", {}, session="none")
        headers = {"cookie": login.headers["set-cookie"].split(";")[0]}
        for path in PAGE_PATHS:
            cluster.send_request("page", "GET", path, None, headers, session="none")


def check_trial(cluster: Cluster) -> None:
    output, _ = run_setup(cluster, lambda: send_traffic(cluster))
    exit_with_result(["6 of 6"], re.findall(r"status to (\d+ of \d+)", output))


case.run_test(check_trial, starts_shadow=False)
