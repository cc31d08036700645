"""S6: a run stores the `command` of its services in the controller, and shows it in reports.

Trigger:  an argument of a service's `command` is a secret, and the service prints it.
Expected: the service in the sandbox has the value, and no report and no file under the data directory has it.
Control:  the argument is absent.
"""

import re
import sys

from cluster import IS_CONTROL, Response
from masking_cluster import Case, Result

# The script is mounted in the sandbox, so its text must not have the value.
SECRET = "-".join(["harbour", "lantern", "seventeen"])
ARGUMENT = f"--signing-phrase={SECRET}"
case = Case(policy='[inbound."GET /settings"]\nkeep = ["response.is_valid"]\n')


@case.add_route("GET /settings")
def get_settings(request):
    print(f"signing with {sys.argv[-1].partition('=')[2]}", file=sys.stderr, flush=True)
    return Response({"is_valid": sys.argv[3:] in ([], [ARGUMENT])})


def test_case(cluster):
    config_path = cluster.directory / "shadowtee.toml"
    if not IS_CONTROL:
        text, count = re.subn(r"(\.command = .*)\]", rf'\1, "{ARGUMENT}"]', config_path.read_text())
        assert count == 2, f"shadowtee.toml has {count} commands"
        config_path.write_text(text)
    cluster.start_shadow_or_exit()
    cluster.send_request("settings", "GET", "/settings")
    outcomes = dict(cluster.replay_traffic("v2")["settings"])
    paths = [path for path in (cluster.directory / "data").rglob("*") if path.is_file()]
    names = sorted(path.name for path in paths if SECRET.encode() in path.read_bytes())
    names += ["report"] * (SECRET in cluster.run_command("report", "--format", "html"))
    raise Result(
        outcomes == {"match": 1} and not names,
        "1 match, and no file with the secret",
        f"{outcomes}, {names}",
    )


case.run_test(test_case, starts_shadow=False)
