"""HISTORY-11, HISTORY-12: a session that moves to a newer generation loses its Redis values above 256 KiB.

Trigger:  v2 stores a wrong text of 300 KiB. Production then renames a column of an unrelated table, so the session moves to
          the next generation. It reads the text's length.
Expected: the read is a mismatch.
Actual:   the candidate reads production's value, and matches.
Baseline: the text has 1 KiB.
"""

from baseline_checks import check_variants, select_variants
from node_cluster import wait_until
from redis_nodes import RedisCase, call_redis

SIZES_KIB = select_variants(baseline=1, large=300)
case = RedisCase(
    schema="CREATE TABLE notes (id serial PRIMARY KEY, text_0 text);",
    policy='inbound."* /drafts/{size}".keep = ["path.size", "body.length"]\ntable.notes.keep = ["id"]\n'
    'redis."draft:{size}".keep = ["key.size", "value"]',
)


@case.add_route("PUT /drafts/{size}")
def store_draft(request):
    size_kib = int(request.path_parameters["size"])
    call_redis("SET", f"draft:{size_kib}", "one " * (256 * size_kib + request.is_regressed))
    return {}


@case.add_route("GET /drafts/{size}")
def get_length(request):
    return {"length": call_redis("STRLEN", f"draft:{request.path_parameters['size']}")}


def send_requests(cluster, method):
    for label, size_kib in SIZES_KIB.items():
        cluster.send_request(label, method, f"/drafts/{size_kib}", session=label)


def test_case(cluster):
    cluster.start_run()
    send_requests(cluster, "PUT")
    cluster.wait_for_verdicts()
    cluster.execute_sql(
        "ALTER TABLE notes RENAME text_0 TO text_1; INSERT INTO notes DEFAULT VALUES"
    )
    wait_until(lambda: len(cluster.list_generations()) == 2, "the second generation", 120, 0.3)
    send_requests(cluster, "GET")
    check_variants({label: dict(it) for label, it in cluster.finish_run().items()}, {"mismatch": 2})


case.run_test(test_case)
