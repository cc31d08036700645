"""TOOL-9: `setup` prefers any cookie, header or claim with `user` in its name to the login's
cookie or `sub`, even a constant one.

Trigger: six users with a `sessionid` cookie, who all have the cookie `user_lang=en`. With
`--claim`: six users with `sub`, and the boolean claim `user_verified`.
Control: the cookie is `lang`, and the claim `verified`.
Cause: audit/src/setup/session.rs. `rank_name` gives the top rank to any name with a word of
`USER_WORDS`, a constant cookie counts as grouping, and the number of distinct values never
decides.
"""

import hashlib
import sys
import tomllib

from deployment import IS_CONTROL, Deployment, run_check
from sampling import build_jwt, run_setup, send_get_request

PREFIX = "" if IS_CONTROL else "user_"
USES_CLAIM = "--claim" in sys.argv


def build_headers(user_index):
    if USES_CLAIM:
        return {
            "authorization": "Bearer "
            + build_jwt({"sub": f"u{user_index}", f"{PREFIX}verified": user_index > 0})
        }
    return {"cookie": f"sessionid={hashlib.md5(bytes([user_index])).hexdigest()}; {PREFIX}lang=en"}


def check_session_key():
    with Deployment({"capture.session_key": None}, policy="\n", log_count=1) as deployment:
        deployment.start_production()
        port = deployment.get_port("gateway")
        run_setup(
            deployment,
            lambda: [
                send_get_request(port, f"/items/{index}", build_headers(index % 6))
                for index in range(60)
            ],
        )
        expected = {"jwt_claim": "sub"} if USES_CLAIM else {"cookie": "sessionid"}
        actual = tomllib.loads((deployment.directory / "shadowtee.toml").read_text())["capture"][
            "session_key"
        ]
        return actual == expected, expected, actual


run_check(check_session_key)
