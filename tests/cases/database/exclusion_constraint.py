"""Tokenized date ranges overlap. Either the snapshot must succeed, or `policy check` must
report the constraint."""

from case_support import exit_with_summary
from cluster import Case

case = Case(
    policy="""
[inbound."GET /stays"]
[table.stays]
keep = ["id"]
""",
    schema="""
CREATE TABLE stays (id int PRIMARY KEY, nights daterange, EXCLUDE USING gist (nights WITH &&));
INSERT INTO stays SELECT id, daterange(date '2026-01-01' + id * 4, date '2026-01-04' + id * 4) FROM generate_series(0, 40) id;
""",
)


def test_case(cluster):
    check_output = cluster.run_command("policy", "check", "--database")
    error_output = cluster.start_shadow()
    print(check_output + (error_output or ""))
    is_reported = "Errors: 0" not in check_output
    exit_with_summary(
        error_output is None or is_reported,
        f"policy check reports an error: {is_reported}; the snapshot succeeds: {error_output is None}",
    )


case.run_test(test_case, starts_shadow=False)
