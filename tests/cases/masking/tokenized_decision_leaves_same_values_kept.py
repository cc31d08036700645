"""ADMIN-23: changing a draft's decision to `tokenize` leaves the same identifiers kept in other fields.

Trigger: a share link's UUID is in the path and in the responses. The draft lists it in a decision: "Tokenize
them if they identify a person or grant access". The operator does that, and runs `policy check`.
Expected: a decision has "the fields of one name or with the same values, in every route and table, so
one edit of `action` changes them all" (docs/masking.md).
Actual: only the path is tokenized. `response.share_id` is kept outside the decision, so each UUID is stored.
Cause: `classify_decision` (crates/audit/src/suggest/decisions.rs) gives no decision to a UUID or a number
outside a path, and `merge_joined_groups` joins only fields that have one.
--control: the operator also removes `response.share_id` from `keep`.
"""

import random
import uuid

from cluster import IS_CONTROL
from drafted_policy import run_setup
from user_cluster import Case, HarnessError, exit_with_result

GENERATOR = random.Random(1)
SHARE_IDS = [str(uuid.UUID(int=GENERATOR.getrandbits(128), version=4)) for _ in range(12)]
case = Case(policy="")


@case.add_route("GET /shares/{share_id}")
def get_share(request):
    return {"total": 5, "share_id": request.path_parameters["share_id"]}


def test_case(cluster):
    from stored_values import finish_run

    def send_traffic():
        for share_id in SHARE_IDS:
            cluster.send_request("share", "GET", f"/shares/{share_id}")

    draft = run_setup(cluster, send_traffic)[1]
    heading = "[decision.path_id]\naction = "
    if f'{heading}"keep"' not in draft:
        raise HarnessError("the draft has no kept decision `path_id`")
    policy = draft.replace(f'{heading}"keep"', f'{heading}"tokenize"')
    if IS_CONTROL:
        policy = policy.replace('"response.share_id", ', "", 1)
    (cluster.directory / "policy.toml").write_text(policy)
    result = cluster.run_process("policy", "check")
    print(f"`policy check` exits with {result.returncode}: {result.stdout}")
    cluster.start_shadow_or_exit()
    send_traffic()
    captures = str(finish_run(cluster))
    exit_with_result({"stored": 0}, {"stored": sum(value in captures for value in SHARE_IDS)})


case.run_test(test_case, starts_shadow=False)
