"""ONBOARD-3: a run's summary keeps the names of fields past retention.

Trigger:  a response is keyed by a user name, which the policy keeps, and the run has a mismatch below that key.
          `retention_age` is 60 s.
Expected: after the purge, the report lacks the name.
Actual:   it has it as the name of a field.
Baseline: the field's value.
"""

import time

from baseline_checks import check_variants, select_variants
from node_cluster import Case, HarnessError, wait_until

TEXTS = select_variants(baseline="Zebediah Quillfeather", field_name="jkowalski")
case = Case(
    policy='inbound."GET /authors".keep = ["response.jkowalski"]',
    settings={"storage.retention_age": '"60s"'},
)
case.add_route("GET /authors")(
    lambda request: {"jkowalski": TEXTS["baseline"] + "!" * request.is_regressed}
)


def test_case(cluster):
    cluster.start_run()
    cluster.send_request("read", "GET", "/authors")
    cluster.finish_run()
    if any(text not in cluster.run_command("report") for text in TEXTS.values()):
        raise HarnessError("the report lacks the mismatch before the purge")
    wait_until(lambda: not cluster.list_verdicts(), "the purge of the verdicts", 180, 1)
    time.sleep(5)
    report = cluster.run_command("report")
    check_variants(
        {label: {"is_shown": it in report} for label, it in TEXTS.items()}, {"is_shown": False}
    )


case.run_test(test_case)
