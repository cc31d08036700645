"""LOAD-3: a verdict rests on a state that production's request did not see.

Trigger:  A read has three statements, and other writers commit before the second and the third, so no view reproduces
          it. Production reads 10, 11 and 12. For `GET /correct`, the candidate is wrong only if two of them are equal.
          For `GET /cancelling`, it adds 102, which gives production's number if it reads 10, 10 and 10. For
          `GET /priced`, it has a wrong price on every state.
Expected: No `/correct` is a mismatch, no `/cancelling` is a match, and each `/priced` is a mismatch.
Actual:   Each `/correct` is a mismatch, and `/cancelling` can match.
Control:  Nobody else commits, and the candidate of `/correct` has no error.
"""

import os

from node_cluster import IS_CONTROL_RUN, Case

REQUEST_COUNT = 4
LABELS = ("correct", "cancelling", "priced")

case = Case(
    schema="""
CREATE TABLE counters (id int PRIMARY KEY, value int);
INSERT INTO counters SELECT id, 10 FROM generate_series(7100, 7199) id;
""",
    policy="""
shared.keep = ["path.id", "body.number", "body.price"]
inbound."GET /correct/{id}" = {}
inbound."GET /cancelling/{id}" = {}
inbound."GET /priced/{id}" = {}
outbound."GET /steps/{id}" = {}
table.counters.keep = ["id", "value"]
""",
)


def read_values(request):
    counter_id, values = request.path_parameters["id"], []
    for index in range(3):
        if index > 0:
            request.call_provider("GET", f"/steps/{counter_id}")
        [row] = request.execute_sql("SELECT value FROM counters WHERE id = %s", counter_id)
        values.append(row["value"])
    return values


def join_values(values):
    return int("".join(map(str, values)))


@case.add_route("GET /correct/{id}")
def get_correct_number(request):
    values = read_values(request)
    is_wrong = request.is_regressed and len(set(values)) < 3 and not IS_CONTROL_RUN
    return {"number": 0 if is_wrong else join_values(values)}


@case.add_route("GET /cancelling/{id}")
def get_cancelling_number(request):
    return {"number": join_values(read_values(request)) + 102 * request.is_regressed}


@case.add_route("GET /priced/{id}")
def get_priced_number(request):
    return {"number": join_values(read_values(request)), "price": 450 + request.is_regressed}


@case.add_provider_route("GET /steps/{id}")
def increment_counter(request):
    if not IS_CONTROL_RUN:
        statement = "UPDATE counters SET value = value + 1 WHERE id = %s"
        request.execute_sql(statement, request.path_parameters["id"])
    return {}


def test_case(cluster):
    os.environ["DATABASE_URL"] = cluster.database_url
    cluster.start_run()
    for index, label in enumerate(LABELS * REQUEST_COUNT):
        cluster.send_request(label, "GET", f"/{label}/{7100 + index}")
    outcomes = cluster.finish_run()
    counts = [
        outcomes[it][kind]
        for it, kind in zip(LABELS, ("mismatch", "match", "mismatch"), strict=True)
    ]
    return [0, 0, REQUEST_COUNT], counts


case.run_test(test_case)
