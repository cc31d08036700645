"""UPKEEP-1: a compression dictionary keeps the values of purged captures for 12 hours.

Trigger: captures are saved under the default `retention_age` of 8 days. The documented erasure
follows: the policy is corrected, and `storage.retention_age` is lowered to 20 s.
Expected: a fragment outlives its record by at most an eighth of the retained period, plus 15
minutes. `--full` waits that long; by default the script waits for three retained periods.
Actual: `capture export` is empty, and every log node's checkpoints still have the values.
Control: `retention_age` is 20 s from the start.
Cause: `train_dictionary` (log/src/server/dictionary.rs) fixes `expires_at` at a sixteenth of the
`retention_age` of that time, and `purge_dictionaries` waits until `purged_through` passes it.
"""

import random
import sys
import time

from deployment import IS_CONTROL, ITEM_POLICY, Deployment, HarnessError, run_check, wait_until

RETENTION_AGE = "20s"
WAIT_SECONDS = 960 if "--full" in sys.argv else 60
PERMISSIVE_POLICY = ITEM_POLICY.replace('"path.item_id"', '"path.item_id", "query.label"')
CLEAR_VALUES = [
    f"{first_name}-{last_name}-Kirkgate"
    for first_name in ("Morag", "Alasdair", "Fenella", "Torquil")
    for last_name in ("Abernethy", "Colquhoun", "Farquharson", "Urquhart", "Menzies")
]


def count_values_by_file(deployment):
    counts = {}
    for path in (deployment.directory / "data/log").rglob("*"):
        try:
            content = path.read_bytes()
        except OSError:
            continue
        if count := sum(value.encode() in content for value in CLEAR_VALUES):
            counts[str(path.relative_to(deployment.directory))] = count
    return counts


def check_erasure():
    settings = {
        "worker.worker-1": None,
        "storage.retention_age": RETENTION_AGE if IS_CONTROL else None,
    }
    with Deployment(settings, PERMISSIVE_POLICY) as deployment:
        deployment.start_cluster()
        log_names = deployment.list_names("log")

        def send_one_request(index):
            target = f"/items/{index}?label={random.choice(CLEAR_VALUES)}"
            deployment.send_request("GET", target, f"s{index}")

        with deployment.run_load(send_one_request, interval_seconds=0.003):
            wait_until(
                lambda: any("trained a" in deployment.read_output(name) for name in log_names),
                "a dictionary",
            )
        time.sleep(3)
        if not count_values_by_file(deployment):
            raise HarnessError("no file has a kept value")
        (deployment.directory / "policy.toml").write_text(ITEM_POLICY)
        deployment.run_command("apply")
        deployment.settings["storage.retention_age"] = RETENTION_AGE
        deployment.write_config()
        for name in log_names:
            deployment.stop_node(name)
            deployment.start_node("log", name)
            deployment.wait_until_ready("log", name)
        wait_until(lambda: not deployment.run_command("capture", "export").stdout, "the purge")
        time.sleep(WAIT_SECONDS)
        counts = count_values_by_file(deployment)
        return not counts, f"no kept value {WAIT_SECONDS} s after the purge", counts


run_check(check_erasure)
