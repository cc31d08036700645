"""REDRAFT-1: `keep = ["*"]` of a parent table keeps the columns that only its child by `INHERITS` has.

Trigger: the policy keeps every column of the catalog `products`. `gift_products` inherits from it and adds
`engraving` and `keypad`, which customers enter. The policy has no section for `gift_products`.
Expected: MASKING-1 and B18. `products` has no such columns, so no rule keeps them, and they are tokenized, as
in the previous release.
Actual: the snapshot has both values in clear.
Cause: `find_rule_table` (crates/masking/src/masker.rs) accepts an ancestor's `*` for any column, also one that
the ancestor lacks.
--control: the parent's rule lists its columns by name.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

VALUES = ["Morwenna Tregarthen", "48213917"]
SELECTORS = '"id", "price_cents"' if IS_CONTROL else '"*"'
case = Case(
    policy=f'[inbound."GET /health"]\n[table.products]\nkeep = [{SELECTORS}]\n',
    schema=f"""
CREATE TABLE products (id int PRIMARY KEY, price_cents int);
CREATE TABLE gift_products (engraving text, keypad text, PRIMARY KEY (id)) INHERITS (products);
INSERT INTO gift_products VALUES (1, 1250, '{VALUES[0]}', '{VALUES[1]}');
""",
)


def test_case(cluster):
    from stored_values import list_stored_values

    result = cluster.run_process("policy", "check", "--database")
    print(f"policy check exits with {result.returncode}: {result.stdout}")
    exit_with_result([], list_stored_values(cluster, VALUES))


case.run_test(test_case)
