"""Compares SQL behavior under designs A and D with plain PostgreSQL. Run it in WORK_DIRECTORY. It needs psycopg2."""

import mmap
import random
import struct
import sys

import psycopg2

BRANCH_BYTES = 65536
SCHEMA = """
CREATE TABLE parent (id bigint PRIMARY KEY, code bigint UNIQUE, amount bigint CHECK (amount < 40), body text);
CREATE TABLE child (id bigint PRIMARY KEY, parent_id bigint REFERENCES parent ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED,
                    rank bigint UNIQUE DEFERRABLE INITIALLY DEFERRED);
CREATE INDEX ON parent (amount);
INSERT INTO parent SELECT n, n, n, 'text' FROM generate_series(1, 10) n;
INSERT INTO child SELECT n, n, n FROM generate_series(1, 5) n;
"""
INCREMENT = "UPDATE parent SET amount = amount + 1 WHERE id = 1"
READ = "SELECT amount FROM parent WHERE id = 1"
# Connections 0 and 1 are one request's. Connection 2 is another executor's, and is not used on plain PostgreSQL.
CASES = {
    "commit seen by second connection": [(0, INCREMENT), (1, READ)],
    "no dirty read by second connection": [(0, "BEGIN"), (0, INCREMENT), (1, READ)],
    "second connection's commit survives rollback": [
        (0, "BEGIN"),
        (1, INCREMENT),
        (0, "ROLLBACK"),
        (0, READ),
    ],
    "deferred constraint": [
        (0, "BEGIN"),
        (0, "INSERT INTO child VALUES (9, 99, 9)"),
        (0, "COMMIT"),
    ],
    "isolation level of second transaction": [
        (0, READ),
        (0, "BEGIN"),
        (0, "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"),
    ],
    "SET LOCAL ends at commit": [
        (0, "BEGIN"),
        (0, "SET LOCAL work_mem = 77"),
        (0, "COMMIT"),
        (0, "SHOW work_mem"),
    ],
    "now() advances": [
        (0, "SELECT pg_sleep(0.2)"),
        (0, "SELECT clock_timestamp() - now() < '0.1 s'"),
    ],
    "advisory lock ends at commit": [
        (0, "SELECT pg_advisory_xact_lock(1)"),
        (0, "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"),
    ],
    "other executor's row lock": [
        (2, "BEGIN"),
        (2, INCREMENT),
        (0, INCREMENT + " RETURNING amount"),
    ],
    "other executor and SKIP LOCKED": [
        (2, "BEGIN"),
        (2, INCREMENT),
        (0, "SELECT id FROM parent ORDER BY 1 LIMIT 1 FOR UPDATE SKIP LOCKED"),
    ],
    "other executor's equal key": [
        (2, "INSERT INTO parent VALUES (50, 50, 1)"),
        (0, "INSERT INTO parent VALUES (50, 50, 1)"),
    ],
    "other executor's advisory lock": [
        (2, "SELECT pg_advisory_lock(2)"),
        (0, "SELECT pg_try_advisory_lock(2)"),
    ],
    "other executor and SERIALIZABLE": [
        (index, sql)
        for sql in (
            "BEGIN",
            "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
            "SELECT sum(amount) FROM parent",
            INCREMENT,
            "COMMIT",
        )
        for index in (2, 0)
    ]
    + [(0, READ)],
    "own connections lock one row": [
        (0, "BEGIN"),
        (0, INCREMENT),
        (1, READ + " FOR UPDATE SKIP LOCKED"),
    ],
    "NOTIFY": [(0, "NOTIFY channel")],
    "TRUNCATE": [(0, "TRUNCATE child")],
}


def open_cursor(host="127.0.0.1", database="semantics", schema="public"):
    connection = psycopg2.connect(
        host=host,
        user="postgres",
        dbname=database,
        options=f"-c search_path={schema},public -c lock_timeout=200 -c statement_timeout=3000",
    )
    connection.autocommit = True
    return connection.cursor()


def run_sql(cursor, sql):
    try:
        cursor.execute(sql)
        return cursor.fetchall() if cursor.description else max(cursor.rowcount, 0)
    except psycopg2.Error as error:
        assert error.pgcode and not error.pgcode.startswith("XX"), f"{sql}: {error}"
        return f"error {error.pgcode}"


def run_in_outer_transaction(cursor, sql):
    return run_sql(
        cursor,
        {"BEGIN": "SAVEPOINT s", "COMMIT": "RELEASE s", "ROLLBACK": "ROLLBACK TO s"}.get(sql, sql),
    )


def create_schema(access_method):
    """Creates the tables in a schema named after access_method, and returns the state_xid of their initial rows."""
    cursor = open_cursor(schema=access_method)
    cursor.execute(
        f"SET lock_timeout = 0; DROP SCHEMA IF EXISTS {access_method} CASCADE; CREATE SCHEMA {access_method};"
        f"SET default_table_access_method = {access_method}; {SCHEMA}"
    )
    return run_sql(cursor, "SELECT txid_current()")[0][0]


def reset_branch(index, state_xid):
    struct.pack_into("8I", branches, index * BRANCH_BYTES, state_xid, *[0] * 7)


def compare_cases():
    for name, steps in CASES.items():
        results = {}
        for design in ("plain", "A", "D"):
            state_xid = create_schema("request_branch" if design == "D" else "heap")
            if design == "D":
                reset_branch(200, state_xid), reset_branch(201, state_xid)
                cursors = [
                    open_cursor(f"127.0.1.{index}", schema="request_branch")
                    for index in (200, 200, 201)
                ]
            else:
                cursors = [open_cursor(schema="heap") for _ in range(3)]
            if design == "A":
                cursors[1] = cursors[0]
                cursors[0].execute("BEGIN"), cursors[2].execute("BEGIN")
            run_step = run_in_outer_transaction if design == "A" else run_sql
            results[design] = [
                run_step(cursors[index], sql)
                for index, sql in steps
                if index < 2 or design != "plain"
            ][-1]
            for cursor in cursors:
                cursor.connection.close()
        is_detected = struct.unpack_from("3I", branches, 200 * BRANCH_BYTES)[2] != 0
        statuses = {
            design: "same" if results[design] == results["plain"] else f"DIFFERS {results[design]}"
            for design in "AD"
        }
        print(f"{name:46} A: {statuses['A']:24} D: {'detected' if is_detected else statuses['D']}")


def generate_statement(generator):
    key, code, amount = (generator.randint(1, 14) for _ in range(3))
    return generator.choice(
        [
            "BEGIN",
            "COMMIT",
            "COMMIT",
            "ROLLBACK",
            "SAVEPOINT s",
            "ROLLBACK TO s",
            f"INSERT INTO parent VALUES ({key}, {code}, {amount}, 'new')",
            f"INSERT INTO parent VALUES ({key}, {code}, {amount}) ON CONFLICT (id) DO UPDATE SET amount = parent.amount + 1 RETURNING amount",
            f"INSERT INTO parent VALUES ({key}, {code}, {amount}) ON CONFLICT DO NOTHING",
            f"INSERT INTO child VALUES ({key}, {code}, {amount})",
            f"UPDATE parent SET code = {code} WHERE id = {key}",
            f"UPDATE parent SET id = {code} WHERE id = {key}",
            f"UPDATE parent SET amount = amount + {code} WHERE amount < {amount}",
            f"UPDATE parent SET body = (SELECT string_agg(md5((n * {code})::text), '') FROM generate_series(1, 300) n) WHERE id = {key}",
            f"UPDATE child SET rank = 15 - rank WHERE id < {key}",
            f"UPDATE parent SET amount = amount + 1 FROM generate_series(1, 3) WHERE id = {key}",
            f"WITH deleted AS (DELETE FROM parent WHERE id = {key} RETURNING id) SELECT count(*) FROM deleted, parent",
            f"SELECT id, amount FROM parent WHERE id = {key} FOR UPDATE",
            f"SELECT count(*) FROM parent WHERE amount > {amount}",
            "SELECT p.id, code, amount, md5(body), c.id, rank FROM parent p FULL JOIN child c ON parent_id = p.id ORDER BY 1, 5",
            f"SET enable_seqscan = {key % 2}; SET enable_indexscan = {code % 2}",
        ]
    )


def compare_random_statements(round_count):
    """Interleaves two branches at different past states, the applier and VACUUM. Each branch must behave like a private copy."""
    difference_count = statement_count = error_count = 0
    for seed in range(round_count):
        generator, state_xid = random.Random(seed), create_schema("request_branch")
        holder, applier, pairs = open_cursor(), open_cursor(schema="request_branch"), []
        holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        xids = run_sql(
            applier,
            "SELECT apply_transactions('parent|U|1,12,7,text\nparent|D|9 parent|I|11,9,3,text')",
        )[0][0].split()
        for index, bound, prefix in (
            (200, state_xid, ""),
            (201, int(xids[0]) + 1, "UPDATE parent SET code = 12, amount = 7 WHERE id = 1"),
        ):
            reset_branch(index, bound)
            reference = open_cursor(schema=f"copy{index}")
            reference.execute(
                f"SET lock_timeout = 0; DROP SCHEMA IF EXISTS copy{index} CASCADE; CREATE SCHEMA copy{index}; {SCHEMA} {prefix}"
            )
            pairs.append((reference, open_cursor(f"127.0.1.{index}", schema="request_branch")))
        for step in range(300):
            if step % 50 == 25:
                applier.execute(f"SELECT apply_transactions('parent|U|2,2,{step // 10},applied')")
                applier.execute("VACUUM (TRUNCATE false) parent, child")
            if step == 200:
                branch = pairs.pop()[1]
                branch.execute("ROLLBACK"), branch.execute("SELECT finish_execution(0)")
            sql = generate_statement(generator)
            expected, actual = (run_sql(cursor, sql) for cursor in generator.choice(pairs))
            statement_count, error_count = (
                statement_count + 1,
                error_count + isinstance(expected, str),
            )
            if actual != expected:
                difference_count += 1
                print(f"seed {seed}, step {step}: {sql}: expected {expected}, got {actual}")
                break
        for cursor in [holder, applier, *(cursor for pair in pairs for cursor in pair)]:
            cursor.connection.close()
    print(
        f"{statement_count} random statements, {error_count} of them expected errors, {difference_count} differences"
    )


administrator = open_cursor(database="postgres")
administrator.execute("DROP DATABASE IF EXISTS semantics (FORCE)")
administrator.execute("CREATE DATABASE semantics TEMPLATE heap_template")
with open("server/branches", "r+b") as branch_file:
    branches = mmap.mmap(branch_file.fileno(), 0)
compare_cases()
compare_random_statements(int(sys.argv[1]) if len(sys.argv) > 1 else 100)
