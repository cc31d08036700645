"""REDRAFT-8: `policy check` applies a parent's `keep` to a child by `INHERITS`, but not its review or its join.

Trigger: `orders_2027` inherits from `orders`, and has a foreign key to `customers`. The policy keeps both ends of
that key, and lists `orders.postcode` under `keep_sensitive`.
Expected: MASKING-15. The snapshot keeps these columns as the policy says, so `policy check` exits with 0.
Actual: it exits with 1. It says that `orders_2027.customer_id` is tokenized, which is false, and that the reviewed
`postcode` must not be kept.
Cause: `check_foreign_keys` and the call of `is_column_reviewed` (crates/audit/src/check/mod.rs) use the child's name
without `find_rule_table`.
--control: the policy repeats the rules for `orders_2027`.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

RULES = 'keep = ["id", "customer_id"]\nkeep_sensitive = ["postcode"]\n'
case = Case(
    policy=f'[table.customers]\nkeep = ["id"]\n[table.orders]\n{RULES}'
    + (f"[table.orders_2027]\n{RULES}" if IS_CONTROL else ""),
    schema="""
CREATE TABLE customers (id int PRIMARY KEY);
CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers, postcode text);
CREATE TABLE orders_2027 (PRIMARY KEY (id), FOREIGN KEY (customer_id) REFERENCES customers) INHERITS (orders);
INSERT INTO customers VALUES (1);
INSERT INTO orders_2027 VALUES (1, 1, 'EH31');
""",
)


def test_case(cluster):
    result = cluster.run_process("policy", "check", "--database")
    print(result.stdout)
    exit_with_result({"exit_status": 0}, {"exit_status": result.returncode})


case.run_test(test_case, starts_shadow=False)
