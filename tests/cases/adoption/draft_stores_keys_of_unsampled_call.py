"""ONBOARD-7, for captures: under an unedited draft, a call that the sample lacked is saved with its personal keys.

Trigger:  After the draft, the service makes a call that the sample lacked. Its body is a map from user names.
Expected: "A draft has `known_keys` and `strict_keys`, which prevent that" (docs/masking.md).
Actual:   The saved call has the names. The response, which has the same map, does not.
Cause:    A draft gives `known_keys` to single sections, and not to `[shared]` (`has_key_list`,
          crates/audit/src/suggest/render.rs). A call that matches no route therefore has none.
Control:  The draft's `[shared]` section gets `known_keys = []`.
"""

from case_support import exit_with_summary
from cluster import IS_CONTROL, Case, Cluster, Request
from drafted_policy import write_har

PERSONAL_KEYS = ["shoemaker", "jasmineWeaver", "560034"]
REACTED_POST_ID = 7

case = Case(policy="")


@case.add_route("GET /posts/{post_id}/reactions")
def list_reactions(request: Request) -> dict[str, dict[str, str]]:
    if int(request.path_parameters["post_id"]) != REACTED_POST_ID:
        return {"reactions": {}}
    body = {"reactions": dict.fromkeys(PERSONAL_KEYS, "like")}
    request.call_provider("POST", "/digests", body)
    return body


def check_captures(cluster: Cluster) -> None:
    write_har(cluster, [("GET", f"/posts/{index}/reactions", None) for index in range(101, 111)])
    draft = cluster.run_command("policy", "suggest", "--har", "sample.har")
    print(draft)
    if IS_CONTROL:
        draft += "\n[shared]\n" * ("[shared]" not in draft)
        draft = draft.replace("[shared]\n", "[shared]\nknown_keys = []\n")
    (cluster.directory / "policy.toml").write_text(draft)
    cluster.start_shadow_or_exit()
    cluster.send_request("read", "GET", f"/posts/{REACTED_POST_ID}/reactions")
    cluster.run_command("run", "stop", "--wait")
    stored_keys = {
        capture["kind"]: [key for key in PERSONAL_KEYS if key in str(capture)]
        for capture in cluster.export_captures()
    }
    if len(stored_keys) != 2:
        raise RuntimeError(f"expected a request and a call, but saved only {list(stored_keys)}")
    exit_with_summary(not any(stored_keys.values()), f"expected: no key; actual: {stored_keys}")


case.run_test(check_captures, starts_shadow=False)
