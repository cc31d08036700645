"""OPERATE-6: after the upgrade from 0.1.0, every new generation of the snapshot node has
0.1.0's masking.

Trigger: release 0.1.0 follows production (`method = "follow"`). The operator upgrades in the
documented order and does what CHANGELOG.md says ("More is masked ... Create a new snapshot, so
that its values agree with new captures"): `snapshot create`. The snapshot node then cuts its
next generation, which supersedes that snapshot. `min_interval` is 2 s instead of 10 minutes.

Expected: the newest generation is masked by this release: `is_pregnant` is false, as in new
captures. Production's own version gets only matches.
Actual: the newest generation, and every later one, has the real special-category booleans, and
requests that read these rows are inconclusive.

Cause: the masking changed, but ALGORITHM_VERSION (crates/masking/src/masker.rs:27) and so the
fingerprint did not. `Follower::resume` (crates/snapshot/src/follower/mod.rs:151-156) therefore
resumes the follower that 0.1.0 loaded, and
crates/shadowtee/src/commands/snapshot/serve.rs:141-142 cuts a generation from it because the
manual snapshot is newer.

--control starts on this release, so that no follower of 0.1.0 exists.
"""

import time

from deployment import IS_CONTROL, Deployment, HarnessError, find_binary, run_check, wait_until

SCHEMA = """
CREATE TABLE profiles (id int PRIMARY KEY, is_pregnant boolean);
INSERT INTO profiles SELECT id, true FROM generate_series(1, 20) id;
"""
POLICY = '[inbound."GET /profiles/{profile_id}"]\nkeep = ["path.profile_id"]\n[table.profiles]\nkeep = ["id"]\n'
SETTINGS = {"database.snapshot.method": "follow", "database.snapshot.min_interval": "2s"}


def check_upgrade():
    first_binary = None if IS_CONTROL else find_binary("RELEASED_SHADOWTEE")
    with Deployment(
        SETTINGS, policy=POLICY, has_database=True, schema=SCHEMA, binary=first_binary
    ) as deployment:

        def list_generations():
            return deployment.read_json("snapshot", "list")

        deployment.start_cluster()
        deployment.start_node("snapshot", "snapshot")
        wait_until(list_generations, "the first generation", 120, 0.5)

        deployment.binary = deployment.current_binary
        for role, name in [("log", name) for name in deployment.list_names("log")] + [
            ("controller", "controller-1"),
            ("worker", "worker-1"),
            ("snapshot", "snapshot"),
            ("agent", "local"),
        ]:
            deployment.stop_node(name)
            deployment.start_node(role, name)
        for role in ("log", "controller"):
            for name in deployment.list_names(role):
                deployment.wait_until_ready(role, name)
        deployment.wait_until_healthy()
        time.sleep(15)
        deployment.run_command("apply")
        created_id = deployment.read_json("snapshot", "create")["generation"]["id"]
        deadline = time.monotonic() + 30
        while list_generations()[-1]["id"] == created_id and time.monotonic() < deadline:
            time.sleep(0.5)
        *older_generations, newest = list_generations()
        print(f"`snapshot create` made generation {created_id}; the newest is {newest['id']}")
        for generation in older_generations:
            deployment.run_command("snapshot", "remove", generation["id"])

        deployment.run_command("run", "start")
        for profile_id in range(1, 21):
            if (
                deployment.send_request("GET", f"/profiles/{profile_id}", f"s{profile_id}")[0]
                != 200
            ):
                raise HarnessError("production does not answer with 200")
        deployment.run_command("run", "stop", "--wait")
        verdict_counts = deployment.count_verdicts(1)
        verdicts = deployment.read_json_lines("report", "--format", "jsonl")
        leak_count = sum(
            any(
                it["field"] == "body.is_pregnant" and it["control"] == "true"
                for it in verdict["differences"]
            )
            for verdict in verdicts
        )
        return (
            verdict_counts == {"match": 20},
            "20 matches, and no row of the newest generation with is_pregnant = true",
            f"{verdict_counts}, and {leak_count} of 20 rows with is_pregnant = true",
        )


run_check(check_upgrade)
