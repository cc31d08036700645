"""TOKEN-4: a candidate that has lost `ON CONFLICT DO NOTHING` matches, and the gate passes.

Trigger: the unique index has `WHERE NOT is_unsubscribed`, and the policy redacts that column, as the
gate advises. Each request repeats a subscription, so v2 would answer 500 to all of them in production.
Expected: the gate fails, and names the table.
--control: the policy keeps the column.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    'inbound."PUT /subscriptions/{id}".keep = ["path.id"]\n[table.subscriptions]\n'
    + (
        'keep = ["customer_id", "is_unsubscribed"]'
        if IS_CONTROL
        else 'keep = ["customer_id"]\nredact = ["is_unsubscribed"]'
    ),
    schema="""
CREATE TABLE subscriptions (id serial PRIMARY KEY, customer_id int NOT NULL,
                            is_unsubscribed bool NOT NULL DEFAULT false);
CREATE UNIQUE INDEX ON subscriptions (customer_id) WHERE NOT is_unsubscribed;
INSERT INTO subscriptions (customer_id) SELECT generate_series(100, 120);
""",
)


@case.add_route("PUT /subscriptions/{id}")
def create_subscription(request):
    statement = "INSERT INTO subscriptions (customer_id) VALUES (%s)"
    clause = "" if request.is_regressed else " ON CONFLICT DO NOTHING"
    request.execute_sql(statement + clause, request.path_parameters["id"])
    return {}


def test_case(cluster):
    for customer_id in range(100, 112):
        cluster.send_request("subscribe", "PUT", f"/subscriptions/{customer_id}", {})
    if IS_CONTROL:
        cluster.check_regression()
    cluster.replay_traffic("v2")
    is_reported = "unenforced_constraint" in cluster.run_command("report")
    exit_with_result([True, 1], [is_reported, cluster.run_gate()])


case.run_test(test_case)
