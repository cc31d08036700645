"""Checks for a script that runs a variant without its trigger, `baseline`, beside the others.

A wrong result of the baseline is a `HarnessError`, so only a trigger can show the bug."""

import json

from cluster import IS_CONTROL, SYSTEM_PYTHON
from stored_values import list_stored_values
from user_cluster import HarnessError, exit_with_result

BASELINE = "baseline"
CANDIDATE_V2 = {"replay.candidate": '"v2"'}


def select_variants(**variants):
    """Return `variants`, a map from labels to parameters. With --control, only the baseline."""
    return {BASELINE: variants[BASELINE]} if IS_CONTROL else variants


def select_labels(*trigger_labels):
    """Return the baseline's label and, without --control, `trigger_labels`."""
    return [BASELINE] if IS_CONTROL else [BASELINE, *trigger_labels]


def declare_routes(labels, suffix="", method="POST"):
    """Return the policy's sections for the route `METHOD /LABEL` + `suffix` of each label."""
    return "".join(f'\n[inbound."{method} /{label}{suffix}"]\n' for label in labels)


def configure_migration(statements):
    """Return the settings of a live run of v2, whose migration executes `statements`."""
    program = f"""import os, psycopg2
with psycopg2.connect(os.environ["DATABASE_URL"]) as connection:
    connection.cursor().execute({statements!r})
"""
    command = json.dumps([SYSTEM_PYTHON, "-c", program])
    return {**CANDIDATE_V2, "service.v2.migration_command": command}


def check_variants(results, expected):
    """Exit with 0 if each value of `results`, a map from labels, equals `expected`."""
    if results[BASELINE] != expected:
        raise HarnessError(f"the baseline has {results[BASELINE]}, expected {expected}")
    exit_with_result(dict.fromkeys(results, expected), results)


def replay_variants(cluster, candidate="v2"):
    """Return the outcomes by label, except for the labels `unaffected` and `dropped`."""
    outcomes = cluster.replay_traffic(candidate)
    outcomes.pop("dropped", None)
    if any(counter["no_verdict"] for counter in outcomes.values()):
        raise HarnessError("a request has no verdict")
    outcomes.pop("unaffected", None)
    return outcomes


def check_wrong_candidate(cluster):
    """Exit with 0 if no request matches on v2. The baseline must have a mismatch."""
    outcomes = replay_variants(cluster)
    if not outcomes[BASELINE]["mismatch"]:
        raise HarnessError("the baseline has no mismatch")
    check_variants({label: {"match": it["match"]} for label, it in outcomes.items()}, {"match": 0})


def check_mismatches(cluster, is_expected):
    """Exit with 0 if each label has a mismatch on v2, or, unless `is_expected`, none has."""
    outcomes = replay_variants(cluster)
    results = {label: {"has_mismatch": "mismatch" in it} for label, it in outcomes.items()}
    check_variants(results, {"has_mismatch": is_expected})


def check_outcome(cluster, expected_outcome, candidate="v2"):
    """Exit with 0 if every request has `expected_outcome` on `candidate`."""
    outcomes = replay_variants(cluster, candidate)
    check_variants({label: sorted(it) for label, it in outcomes.items()}, [expected_outcome])


def check_stored_values(cluster, values_by_label):
    """Exit with 0 if `scan` finds none of the values."""
    stored_values = list_stored_values(cluster, list(values_by_label.values()))
    check_variants(
        {label: {"is_stored": it in stored_values} for label, it in values_by_label.items()},
        {"is_stored": False},
    )


def check_gate_reasons(cluster, texts_by_label, is_expected):
    """Exit with 0 if the gate's reasons for v2 have each text, or, unless `is_expected`, none."""
    replay_variants(cluster)
    reasons = str(json.loads(cluster.run_command("report", "--check", "--json"))["gate"]["reasons"])
    print(f"gate: {reasons}")
    results = {label: {"is_named": it in reasons} for label, it in texts_by_label.items()}
    check_variants(results, {"is_named": is_expected})


def check_races(cluster, labels, is_expected):
    """Exit with 0 if each route `POST /LABEL` has a race on v2, or, unless `is_expected`, none has."""
    replay_variants(cluster)
    routes = json.loads(cluster.run_command("report", "--json"))["routes"]
    race_checks = {route["route"]: route["race_check"] for route in routes}
    print(race_checks)
    results = {it: {"has_race": bool(race_checks[f"POST /{it}"]["races"])} for it in labels}
    check_variants(results, {"has_race": is_expected})


def check_no_match(cluster):
    """Exit with 0 if no request matches on v2. The baseline may be inconclusive."""
    outcomes = replay_variants(cluster)
    check_variants({label: {"match": it["match"]} for label, it in outcomes.items()}, {"match": 0})


def check_no_blame(cluster):
    """Exit with 0 if no verdict on v2 fails the gate."""
    failing_outcomes = {"mismatch", "inconclusive:not_reproduced"}
    outcomes = replay_variants(cluster)
    check_variants(
        {label: sorted(failing_outcomes & set(it)) for label, it in outcomes.items()}, []
    )
