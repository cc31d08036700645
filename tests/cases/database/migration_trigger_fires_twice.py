"""DATABASE-13: a database that goes back and forth counts production's rows twice, and blames a
correct candidate.

Trigger:  the candidate replaces count(*) over the append-only table `reviews` with a counter
that its migration backfills
          and maintains by an AFTER INSERT trigger. Another service inserts reviews while the
          requests are in flight.
Expected: no mismatch. The script also runs the migration and the candidate's query in
production's database, where both
          versions give the same count.
Actual:   requests are mismatches: the candidate's count is above the control's and
production's.
Control:  the trigger also handles DELETE, which production never executes.
"""

import sys
import threading
import time

from cluster import Response
from database_cluster import IS_CONTROL, DatabaseCase

MIGRATION = f"""
CREATE TABLE review_counts AS SELECT count(*) AS count FROM reviews;
CREATE FUNCTION count_review() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN UPDATE review_counts SET count = count + CASE tg_op WHEN 'INSERT' THEN 1 ELSE -1 END; RETURN NULL; END $$;
CREATE TRIGGER count_review AFTER INSERT {"OR DELETE" if IS_CONTROL else ""} ON reviews FOR EACH ROW EXECUTE FUNCTION count_review();
"""
QUERIES = ["SELECT count(*) FROM reviews", "SELECT count FROM review_counts"]
REQUEST_COUNT = 30
case = DatabaseCase(
    schema="CREATE TABLE reviews (id serial PRIMARY KEY);",
    migration=MIGRATION,
    policy="""
[inbound."GET /reviews"]
keep = ["response.count"]
[table.reviews]
keep = ["id"]
""",
)


@case.add_route("GET /reviews")
def count_reviews(request):
    time.sleep(0.03)
    [row] = request.execute_sql(QUERIES[request.is_regressed])
    time.sleep(0.03)
    return Response(dict(row))


def test_case(cluster):
    is_finished = threading.Event()

    def insert_reviews():
        while not is_finished.wait(0.01):
            cluster.execute_in_production("INSERT INTO reviews DEFAULT VALUES")

    writer = threading.Thread(target=insert_reviews)
    writer.start()
    try:
        for _ in range(REQUEST_COUNT):
            cluster.send_request("read", "GET", "/reviews")
    finally:
        is_finished.set()
        writer.join()
    outcomes = cluster.replay_traffic("v2")["read"]
    cluster.execute_in_production(
        MIGRATION + "INSERT INTO reviews SELECT FROM generate_series(1, 50)"
    )
    if cluster.execute_in_production(QUERIES[0]) != cluster.execute_in_production(QUERIES[1]):
        sys.exit("the candidate's query is wrong in production")
    return outcomes[
        "mismatch"
    ] == 0, f"expected: no mismatch in {REQUEST_COUNT} requests; actual: {dict(outcomes)}"


case.run_test(test_case)
