"""TOOL-10: `setup` exits with 0 after writing a shadowtee.toml that no command or node can
load.

Trigger: requests carry an RS256 token, and a service's environment has `JWKS_FILE =
"/etc/shop/jwks.json"`.
Control: the value is a URL.
Cause: audit/src/setup/mod.rs `add_jwt_key` copies any value that contains `jwks` to
`jwks_urls`, and setup.rs does not validate the result before it overwrites the file.
"""

from deployment import IS_CONTROL, Deployment, run_check
from sampling import build_jwt, run_setup, send_get_request


def check_configuration():
    with Deployment(policy="\n", log_count=1) as deployment:
        deployment.settings["service.v1"]["environment"]["JWKS_FILE"] = (
            "https://login.test/jwks.json" if IS_CONTROL else "/etc/shop/jwks.json"
        )
        deployment.start_production()
        port, headers = (
            deployment.get_port("gateway"),
            {"authorization": "Bearer " + build_jwt({"sub": "u1"})},
        )
        exit_status, _ = run_setup(
            deployment,
            lambda: [send_get_request(port, f"/items/{index}", headers) for index in range(20)],
        )
        result = deployment.run_command("policy", "check", is_checked=False)
        return (
            result.returncode != 2,
            "the configuration loads",
            f"`setup` exited with {exit_status}; {result.stderr.strip()}",
        )


run_check(check_configuration)
