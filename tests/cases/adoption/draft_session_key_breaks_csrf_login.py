"""ADOPT-3: with the session key that `setup` chooses, no login with a Django CSRF token succeeds.

Trigger:  `GET /login` sets the cookie `csrftoken`, and its form has that secret under a random mask, as
          in Django. `POST /login` checks both and sets `sessionid`. Policy and session key are
          those of `setup`, and the candidate is production's version.
Expected: every login matches.
Actual:   `setup` chooses only `sessionid`, so the form and its submission are separate sessions. The
          cookie and the field get unrelated tokens, and both sides answer every login with 403.
Cause:    `EXCLUDED_WORDS` and `choose_source` (crates/audit/src/setup/session.rs) never choose a CSRF
          cookie, and no signature format masks such a pair together.
Control:  the form has the cookie's value without a mask.
"""

import secrets
import string
from urllib.parse import parse_qsl

import user_cluster
from cluster import IS_CONTROL, Response
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

USER_COUNT = 12
ALPHABET = string.ascii_letters + string.digits
user_cluster.UserCluster.default_settings = {
    key: value
    for key, value in user_cluster.UserCluster.default_settings.items()
    if key != "capture.session_key"
}
case = Case(policy="")


def generate_secret():
    return "".join(secrets.choice(ALPHABET) for _ in range(32))


def shift_characters(text, mask, sign):
    pairs = zip(map(ALPHABET.index, text), map(ALPHABET.index, mask), strict=False)
    return "".join(ALPHABET[(left + sign * right) % len(ALPHABET)] for left, right in pairs)


@case.add_route("GET /login")
def get_form(request):
    secret, mask = generate_secret(), generate_secret()
    token = secret if IS_CONTROL else mask + shift_characters(secret, mask, 1)
    return Response(
        f'<form><input name="csrfmiddlewaretoken" value="{token}"></form>',
        headers={"content-type": "text/html", "set-cookie": f"csrftoken={secret}; Path=/"},
    )


@case.add_route("POST /login")
def log_in(request):
    token = dict(parse_qsl(request.body.decode()))["csrfmiddlewaretoken"]
    secret = token if IS_CONTROL else shift_characters(token[32:], token[:32], -1)
    if secret != request.cookies["csrftoken"]:
        return Response({}, 403)
    return Response({}, headers={"set-cookie": f"sessionid={secrets.token_hex(16)}; Path=/"})


@case.add_route("GET /profile")
def get_profile(request):
    return {}


def send_traffic(cluster):
    def send_request(label, method, target, body=None, headers=None):
        # One constant `x-session` for all users is no session key.
        return cluster.send_request(label, method, target, body, headers, session="none")

    for _ in range(USER_COUNT):
        form = send_request("form", "GET", "/login")
        cookie = form.headers["set-cookie"].split(";")[0]
        body = "csrfmiddlewaretoken=" + form.body.decode().split('"')[3]
        headers = {"cookie": cookie, "content-type": "application/x-www-form-urlencoded"}
        login = send_request("login", "POST", "/login", body, headers)
        cookie += "; " + login.headers["set-cookie"].split(";")[0]
        for _ in range(4):
            send_request("profile", "GET", "/profile", headers={"cookie": cookie})


def test_case(cluster):
    run_setup(cluster, lambda: send_traffic(cluster))
    cluster.start_shadow_or_exit()
    send_traffic(cluster)
    exit_with_result({"match": USER_COUNT}, dict(cluster.replay_traffic("v1")["login"]))


case.run_test(test_case, starts_shadow=False)
