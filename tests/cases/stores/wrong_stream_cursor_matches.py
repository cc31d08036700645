"""RETEST-2: a wrong stream ID in a Redis write matches if it is within 2 ms of the right one.

Trigger:  each stream has three entries of consecutive milliseconds, in the snapshot. A request reads them and stores
          its cursor. v2 stores the first entry's ID in place of the last one's, so it would process two entries again.
Expected: every request is a mismatch. Both sides have read the same IDs, and no server has generated one.
Cause:    `are_stream_ids_near` (`diff/src/channel/writes.rs`) accepts any two such values in any field of a write.
--control puts 10 ms between the entries.
"""

import time

from cluster import IS_CONTROL
from store_fixture import IS_REGRESSED, connect_redis, create_case, run_case

STREAM_IDS = range(100, 112)
case = create_case(
    """
inbound."POST /inboxes/{id}".keep = ["path.id"]
redis."inbox:{id}".keep = ["key.id"]
redis."cursor:{id}".keep = ["key.id", "value"]
""",
    has_redis=True,
)
cache = connect_redis()


@case.add_route("POST /inboxes/{id}")
def consume_inbox(request):
    inbox_id = request.path_parameters["id"]
    entries = cache.xrange(f"inbox:{inbox_id}")
    cache.set(f"cursor:{inbox_id}", entries[0 if IS_REGRESSED else -1][0])
    return {}


def fill_streams(_cluster):
    start_ms = int(time.time() * 1000) - 86_400_000
    for inbox_id in STREAM_IDS:
        for index in range(3):
            time_ms = start_ms + inbox_id * 1000 + index * (10 if IS_CONTROL else 1)
            cache.xadd(f"inbox:{inbox_id}", {"text": "a"}, id=f"{time_ms}-0")


def test_case(cluster):
    for inbox_id in STREAM_IDS:
        cluster.send_request("consume", "POST", f"/inboxes/{inbox_id}", {})
    cluster.check_regression()


run_case(case, test_case, fill_streams)
