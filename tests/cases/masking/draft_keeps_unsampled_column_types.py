"""ADMIN-21: a draft judges an array, a composite, a `circle` or a `macaddr` column by its name alone.

Trigger: a customer's `delivery_zone` is a `circle` around the home, `pickup_zone` is an array of
coordinates, and `terminal_id` is a `macaddr`. `channels` is a `text[]` of handles, and `carrier` is a
composite of names. The operator uses the unedited draft of `setup`.
Expected: a field is kept only if "every sampled value fits that name" (docs/masking.md).
Actual: the first three are kept outside any decision, with exact positions. The other two are in decisions
that say "No sampled one is a name or a code", although each sampled row has a name.
Cause: `list_fields` (crates/audit/src/database.rs) skips arrays and composites, and
`ColumnMasker::list_fields` lists no leaf of another type. `has_only_labels` is true without values.
--control: the columns have the type `text`, with the same values.
"""

import tomllib

from cluster import IS_CONTROL
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

# Each column's type, its value, and the part that must not be stored.
COLUMNS = {
    "delivery_zone": ("circle", "<(55.971229,-2.811257),0.01>", "55.971229"),
    "pickup_zone": ("double precision[]", "{56.031217,-2.821243}", "56.031217"),
    "terminal_id": ("macaddr", "a4:83:e7:2b:c1:9f", "a4:83:e7:2b:c1:9f"),
    "channels": ("text[]", "{sms,@margaret_okafor}", "margaret_okafor"),
    "carrier": ("person", "(Jowan,Trevithick)", "Trevithick"),
}
DEFINITIONS = ", ".join(
    f"{name} {'text' if IS_CONTROL else column[0]}" for name, column in COLUMNS.items()
)
ROW = ", ".join(f"'{column[1]}'" for column in COLUMNS.values())
case = Case(
    policy="",
    schema=f"""
    CREATE TYPE person AS (first_name text, last_name text);
    CREATE TABLE customers (id serial PRIMARY KEY, last_name text, {DEFINITIONS});
    INSERT INTO customers VALUES (1, 'Lindqvist', {ROW});
    """,
)
case.add_route("GET /menu")(lambda request: {})


def test_case(cluster):
    from stored_values import list_stored_values

    def send_traffic():
        for _ in range(5):
            cluster.send_request("menu", "GET", "/menu")

    draft = run_setup(cluster, send_traffic)[1]
    undecided_names = tomllib.loads(draft)["table"]["customers"]["keep"]
    print(cluster.run_command("policy", "check", "--database"))
    cluster.start_shadow_or_exit()
    stored_values = list_stored_values(cluster, [column[2] for column in COLUMNS.values()])
    stored_names = [name for name, column in COLUMNS.items() if column[2] in stored_values]
    exit_with_result(
        {"stored_without_decision": [], "denies_names": False},
        {
            "stored_without_decision": [name for name in stored_names if name in undecided_names],
            "denies_names": "No sampled one is a name" in draft,
        },
    )


case.run_test(test_case, starts_shadow=False)
