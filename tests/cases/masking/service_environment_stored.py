"""S6: a run stores the `environment` of its services in the controller, and a value that a service
prints reaches its log.

Trigger:  a service's `environment` has a secret without a known prefix, and the service prints it.
Expected: the service in the sandbox has the value, and no file under the data directory has it.
Actual:   the controller's log and the service's log have it.
Cause:    `build_spec` (crates/shadowtee/src/commands/run.rs) copies the sections into the run, and
          only the detectors scrub a service's output.
Control:  the secret is in production's environment only.
"""

import os
import sys

from cluster import IS_CONTROL, Response
from masking_cluster import Case, Result

# The script is mounted in the sandbox, so its text must not have the value.
SECRET = "-".join(["harbour", "lantern", "seventeen"])
VARIABLES = {"SIGNING_PHRASE": SECRET}
case = Case(
    policy='[inbound."GET /settings"]\nkeep = ["response.is_valid"]\n',
    environment={} if IS_CONTROL else VARIABLES,
    production_environment=VARIABLES,
)


@case.add_route("GET /settings")
def get_settings(request):
    value = os.environ.get("SIGNING_PHRASE")
    print(f"signing with {value}", file=sys.stderr, flush=True)
    return Response({"is_valid": IS_CONTROL or value == SECRET})


def test_case(cluster):
    cluster.send_request("settings", "GET", "/settings")
    outcomes = dict(cluster.replay_traffic("v2")["settings"])
    paths = [path for path in (cluster.directory / "data").rglob("*") if path.is_file()]
    names = sorted(path.name for path in paths if SECRET.encode() in path.read_bytes())
    raise Result(
        outcomes == {"match": 1} and not names,
        "1 match, and no file with the secret",
        f"{outcomes}, {names}",
    )


case.run_test(test_case)
