"""REDRAFT-5: a kept `hstore` column ignores the `redact` and `tokenize` rules of its fields.

Trigger: the policy keeps `orders.attributes`, redacts `attributes.keypad` and tokenizes `attributes.recipient`.
Expected: MASKING-7 and B18. `COLUMN.FIELD` selects a field of an `hstore` (docs/masking.md), so neither value is
stored.
Actual: the snapshot has both values in clear. `policy check` wrongly says that the rules match no field.
Cause: `Column::write_value` (crates/masking/src/column.rs) handles `(Other(_), Action::Keep)` as plain text before
it reaches `write_hstore`.
--control: the column is `jsonb`.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

VALUES = ["48213917", "Morwenna Tregarthen"]
ATTRIBUTES = f"hstore(ARRAY['keypad', '{VALUES[0]}', 'recipient', '{VALUES[1]}', 'size', 'large'])"
case = Case(
    policy="""
[inbound."GET /health"]
[table.orders]
keep = ["id", "attributes"]
redact = ["attributes.keypad"]
tokenize = ["attributes.recipient"]
""",
    schema=f"""
CREATE EXTENSION hstore;
CREATE TABLE orders (id int PRIMARY KEY, attributes {"jsonb" if IS_CONTROL else "hstore"});
INSERT INTO orders VALUES (1, {ATTRIBUTES}{"::jsonb" if IS_CONTROL else ""});
""",
)


def test_case(cluster):
    from stored_values import list_stored_values

    result = cluster.run_process("policy", "check", "--database")
    print(f"policy check exits with {result.returncode}: {result.stdout}")
    exit_with_result([], list_stored_values(cluster, VALUES))


case.run_test(test_case)
