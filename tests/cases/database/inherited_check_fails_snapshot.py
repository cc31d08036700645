"""TOKEN-8: an inherited check over a cleared boolean fails the snapshot, although no row violates it.

Trigger: the child was created with `LIKE ... INCLUDING ALL` and `INHERITS`, so its check is also local.
--control: the policy keeps the column.
"""

from cluster import IS_CONTROL
from user_cluster import Case, exit_with_result

case = Case(
    'table."*".keep = ["id", "quantity"' + (', "is_refrigerated"]' if IS_CONTROL else "]"),
    schema="""
CREATE TABLE stock (id int PRIMARY KEY, is_refrigerated bool, quantity int,
                    CHECK (is_refrigerated OR quantity > 0));
CREATE TABLE stock_2027 (LIKE stock INCLUDING ALL) INHERITS (stock);
""",
)


def test_case(cluster):
    error_output = cluster.start_shadow()
    exit_with_result(None, error_output and error_output.strip().splitlines()[-1])


case.run_test(test_case, starts_shadow=False)
