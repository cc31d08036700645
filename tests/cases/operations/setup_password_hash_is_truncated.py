"""TOOL-12: The hash that `setup` drafts is longer than production's, so the snapshot truncates
it and no login succeeds.

Trigger: `password_hash varchar(102)`, the length of Werkzeug's PBKDF2 hash. `setup`, a
snapshot, a run, and ten logins.
Control: `varchar(255)`.
Cause: audit/src/suggest/passwords.rs always uses a salt of 22 characters, and the sampled hash
has 16. Neither `policy check` nor `snapshot create` reports a `redact_as` constant that exceeds
its column.
"""

import hashlib

from deployment import IS_CONTROL, Deployment, HarnessError, run_check
from sampling import run_setup

PASSWORD, SALT = "invented-password", "0123456789abcdef"
HASH = f"pbkdf2:sha256:260000${SALT}${hashlib.pbkdf2_hmac('sha256', PASSWORD.encode(), SALT.encode(), 260000).hex()}"
SCHEMA = f"""CREATE TABLE users (id serial PRIMARY KEY, password_hash varchar({255 if IS_CONTROL else len(HASH)}));
INSERT INTO users (password_hash) VALUES ('{HASH}');"""
LOGIN_BRANCH = """        elif resource == "logins":
            import hashlib
            method, salt, digest = execute_sql("SELECT password_hash FROM users WHERE id = %s", int(identifier))[0][0].split("$")
            actual = hashlib.pbkdf2_hmac("sha256", json.loads(body)["password"].encode(), salt.encode(), int(method.split(":")[2])).hex()
            status, result = (200, {"status": "ok"}) if actual == digest else (401, {"status": "rejected"})
"""
REQUEST_COUNT = 10


def send_logins(deployment):
    for index in range(REQUEST_COUNT):
        if (
            deployment.send_request("POST", "/logins/1", f"s{index}", {"password": PASSWORD})[0]
            != 200
        ):
            raise HarnessError("production refused the login")


def check_logins():
    with Deployment(policy="\n", log_count=1, has_database=True, schema=SCHEMA) as deployment:
        path, anchor = (
            deployment.directory / "service" / "service.py",
            '        elif resource == "items":\n',
        )
        path.write_text(path.read_text().replace(anchor, LOGIN_BRANCH + anchor))
        deployment.start_production()
        exit_status, _ = run_setup(deployment, lambda: send_logins(deployment))
        deployment.start_node("log", "log-1")
        deployment.start_node("controller", "controller-1")
        deployment.run_command("apply")
        for role, name in (("agent", "local"), ("worker", "worker-1"), ("gateway", "edge")):
            deployment.start_node(role, name)
        deployment.wait_until_healthy()
        print(deployment.run_command("snapshot", "create").stdout)
        deployment.run_command("run", "start")
        send_logins(deployment)
        deployment.run_command("run", "stop", "--wait")
        verdicts = deployment.count_verdicts(1)
        return (
            verdicts == {"match": REQUEST_COUNT} or exit_status == 1,
            f"{REQUEST_COUNT} matches",
            f"{verdicts}; `setup` exited with {exit_status}",
        )


run_check(check_logins)
