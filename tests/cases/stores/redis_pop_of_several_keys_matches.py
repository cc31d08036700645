"""RELAY-2: a blocking pop, or a pop of several keys, is not compared if it finds nothing in the copy.

Trigger:  production fills two queues after the snapshot. v1 takes a job with `BLPOP`, or with `LMPOP` of both
          queues, and v2 omits the command.
Expected: every request is a mismatch.
Actual:   every request matches.
Baseline: the command is `LPOP`.
"""

from baseline_checks import CANDIDATE_V2, check_wrong_candidate, declare_routes, select_variants
from store_fixture import connect_redis, create_case, run_case

COMMANDS = select_variants(
    baseline="LPOP queue:urgent",
    blocking="BLPOP queue:urgent 0.01",
    several_keys="LMPOP 2 queue:urgent queue:normal LEFT",
)
case = create_case(
    'redis."queue:{name}".keep = ["key.name", "value"]' + declare_routes(COMMANDS),
    has_redis=True,
    settings=CANDIDATE_V2,
)
cache = connect_redis()


@case.add_route("POST /{label}")
def discard_job(request):
    if not request.is_regressed:
        cache.execute_command(*COMMANDS[request.path_parameters["label"]].split())
    return {}


def test_case(cluster):
    for label in list(COMMANDS) * 3:
        cache.rpush("queue:urgent", "job")
        cluster.send_request(label, "POST", f"/{label}")
    check_wrong_candidate(cluster)


run_case(case, test_case)
