"""ADMIN-20: a draft keeps a free-text column, without a type or a decision, if its check has `IN (...)` anywhere.

Trigger: `refunds.reason` has `CHECK (reason IN ('late', 'cold') OR reason LIKE 'other: %')`, and
`orders.resolution` has a `NOT VALID` list, with older rows of free text. The sampled rows have
names and addresses. The operator uses the unedited draft of `setup`.
Expected: free text is tokenized, and other text is kept "only if a schema ... defines it" (docs/masking.md).
Actual: both columns are kept, `setup` exits with 0, and the snapshot has every sentence.
Cause: `is_enum_check` (crates/audit/src/check/constraints.rs) accepts any expression with `= ANY`.
`classify_field` (suggest/classify.rs) tests `has_enumeration` before it looks at the sampled values.
--control: the columns have no check.
"""

from cluster import IS_CONTROL
from drafted_policy import run_setup
from user_cluster import Case, exit_with_result

VALUES = {
    "reason": [
        f"Margaret Okafor had an asthma attack at {number} Harbour Road" for number in "234"
    ],
    "resolution": [f"Left cash with Jowan Trevithick at {number} Mill Lane" for number in "567"],
}
SCHEMA = """
CREATE TABLE customers (id serial PRIMARY KEY, last_name text);
CREATE TABLE refunds (id serial PRIMARY KEY, customer_id int REFERENCES customers, reason text);
CREATE TABLE orders (id serial PRIMARY KEY, customer_id int REFERENCES customers, resolution text);
INSERT INTO customers VALUES (1, 'Lindqvist');
INSERT INTO refunds (customer_id, reason) VALUES (1, 'late'), (1, 'cold');
INSERT INTO orders (customer_id, resolution) VALUES (1, 'refund'), (1, 'credit');
""" + "".join(
    f"INSERT INTO refunds (customer_id, reason) VALUES (1, 'other: {reason}');"
    f"INSERT INTO orders (customer_id, resolution) VALUES (1, '{resolution}');"
    for reason, resolution in zip(*VALUES.values(), strict=True)
)
CHECKS = """
ALTER TABLE refunds ADD CHECK (reason IN ('late', 'cold') OR reason LIKE 'other: %');
ALTER TABLE orders ADD CHECK (resolution IN ('refund', 'credit')) NOT VALID;
"""
case = Case(policy="", schema=SCHEMA + ("" if IS_CONTROL else CHECKS))
case.add_route("GET /menu")(lambda request: {})


def test_case(cluster):
    from stored_values import list_stored_values

    run_setup(cluster, lambda: [cluster.send_request("menu", "GET", "/menu") for _ in range(5)])
    print(cluster.run_command("policy", "check", "--database"))
    cluster.start_shadow_or_exit()
    stored_values = set(list_stored_values(cluster, VALUES["reason"] + VALUES["resolution"]))
    exit_with_result(
        dict.fromkeys(VALUES, 0),
        {column: len(stored_values & {*values}) for column, values in VALUES.items()},
    )


case.run_test(test_case, starts_shadow=False)
