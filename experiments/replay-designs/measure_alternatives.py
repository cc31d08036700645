"""Measures design A's ways to read uncommitted rows and its pinned snapshots, design C's physical redo, and design D's hot rows.

Run it as root in WORK_DIRECTORY, after benchmark.sh. It needs psycopg2, and restarts the server by crash recovery.
"""

import os
import statistics
import struct
import subprocess
import time

import psycopg2

TRANSACTION_COUNT = 400
ROW_COUNT = 8


def open_cursor(database="run", host="127.0.0.1"):
    connection = psycopg2.connect(host=host, user="postgres", dbname=database)
    connection.autocommit = True
    return connection.cursor()


def create_database(template="heap_template"):
    cursor = open_cursor("postgres")
    cursor.execute("DROP DATABASE IF EXISTS run (FORCE)")
    cursor.execute(f"CREATE DATABASE run TEMPLATE {template}")
    return open_cursor()


def read_cpu_us(cursor):
    with open(f"/proc/{cursor.connection.get_backend_pid()}/schedstat") as file:
        return int(file.read().split()[0]) / 1000


def measure_capture(name, trigger_statement, final_statements, setup="SELECT 1"):
    cursor = create_database()
    cursor.execute(
        f"PREPARE write AS UPDATE customers SET points = points + 1 WHERE id BETWEEN $1 + 1 AND $1 + {ROW_COUNT}"
    )
    cursor.execute(
        "SET plan_cache_mode = force_generic_plan; ALTER TABLE customers REPLICA IDENTITY FULL"
    )
    cursor.execute(setup)
    if trigger_statement:
        cursor.execute(
            f"CREATE FUNCTION report() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {trigger_statement}; RETURN NULL; END $$;"
            "CREATE TRIGGER report AFTER UPDATE ON customers FOR EACH ROW EXECUTE FUNCTION report()"
        )
    costs, read_count = [], 0
    for _ in range(3):
        start_us = read_cpu_us(cursor)
        for index in range(TRANSACTION_COUNT):
            cursor.execute(f"BEGIN; EXECUTE write({1_000_000 + index * 100})")
            for sql in final_statements:
                cursor.execute(sql)
                read_count += (
                    sum("customer1" in str(row) for row in cursor.fetchall())
                    if cursor.description
                    else 0
                )
            read_count += len(cursor.connection.notices)
            cursor.connection.notices.clear()
        costs.append((read_cpu_us(cursor) - start_us) / TRANSACTION_COUNT)
    print(
        f"{name}: {statistics.median(costs):.0f} us of server CPU for {ROW_COUNT} rows, {read_count / 3 / TRANSACTION_COUNT} rows read"
    )
    cursor.connection.close()


def check_pinned_snapshot():
    executor, applier = create_database(), open_cursor()
    executor.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    applier.execute("UPDATE items SET stock = stock - 1 WHERE id = 10")
    try:
        executor.execute("UPDATE items SET stock = stock - 1 WHERE id = 10")
    except psycopg2.Error as error:
        print(f"update on a pinned snapshot after the applier has passed: SQLSTATE {error.pgcode}")


def open_branch(applier):
    applier.execute("SELECT txid_current()")
    with open("server/branches", "r+b") as file:
        file.seek(65536)
        file.write(struct.pack("8I", applier.fetchone()[0], *[0] * 7))
    cursor = open_cursor(host="127.0.1.1")
    cursor.execute(
        "PREPARE read AS SELECT * FROM restaurants WHERE id = 1; EXECUTE read;"
        "PREPARE write AS UPDATE restaurants SET revenue = revenue + 1 WHERE id = 1"
    )
    return cursor


def measure_statements(cursor, statements, count):
    start_us = read_cpu_us(cursor)
    for sql in statements * count:
        cursor.execute(sql)
    return round((read_cpu_us(cursor) - start_us) / count)


def measure_hot_row():
    applier, holder, write = (
        create_database("branch_template"),
        open_cursor(),
        ["EXECUTE write", "SELECT finish_execution(0)"],
    )
    holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    cursor = open_branch(applier)
    for _ in range(4):
        cost_us = measure_statements(cursor, write, 25_000)
        applier.execute("SELECT pg_total_relation_size('restaurants') / 1024")
        print(
            f"25,000 further discarded updates of one row: {cost_us} us each, table and index {applier.fetchone()[0]} KiB"
        )
    for added_count in (0, 100, 900, 9000):
        applier.execute(
            "SELECT apply_transactions(%s)", ["restaurants|U|1,name,1,1\n" * added_count]
        )
        cursor = open_branch(applier)
        print(
            f"{added_count} further retained versions: read {measure_statements(cursor, ['EXECUTE read'], 1000)} us,",
            f"discarded update {measure_statements(cursor, write, 1000)} us",
        )


def measure_restart():
    command = [
        "runuser",
        "-u",
        "postgres",
        "--",
        "env",
        f"BRANCH_FILE={os.getcwd()}/server/branches",
        os.environ.get("BIN_DIRECTORY", "/usr/lib/postgresql/15/bin") + "/pg_ctl",
        "-s",
        "-D",
        "server/data",
        "-l",
        "server/log",
    ]
    subprocess.run([*command, "-m", "immediate", "stop"], check=True)
    start = time.monotonic()
    subprocess.run([*command, "-o", "-c log_min_messages=log", "start"], check=True)
    with open("server/log") as log:
        return time.monotonic() - start, [line for line in log if "redo done" in line][-1].split(
            "usage: "
        )[1].strip()


def measure_redo():
    cursor = create_database()
    cursor.execute("CHECKPOINT; SET synchronous_commit = on")
    with open("fast.changes") as file:
        lines = [line.split("\t")[1] for line in file]
    start_us = read_cpu_us(cursor)
    for start in range(0, len(lines), 60):
        cursor.execute("SELECT apply_transactions(%s)", ["".join(lines[start : start + 60])])
    print(
        f"logical apply of {sum(line.count(' ') for line in lines)} rows: {(read_cpu_us(cursor) - start_us) / 1e6:.2f} s of CPU"
    )
    print("restart with physical redo of the same rows: {:.2f} s, {}".format(*measure_restart()))


measure_capture("no capture", None, ["ROLLBACK"])
measure_capture("trigger with notice", "RAISE NOTICE '% %', OLD, NEW", ["ROLLBACK"])
measure_capture(
    "trigger with temporary table",
    "INSERT INTO captured VALUES (OLD::text, NEW::text)",
    ["TABLE captured", "ROLLBACK"],
    "CREATE TEMPORARY TABLE captured (old text, new text)",
)
measure_capture(
    "two-phase decoding",
    None,
    [
        "PREPARE TRANSACTION 'a'",
        "SELECT data FROM pg_logical_slot_get_changes('capture', NULL, NULL)",
        "ROLLBACK PREPARED 'a'",
    ],
    "SELECT pg_create_logical_replication_slot('capture', 'test_decoding', true, true)",
)
check_pinned_snapshot()
measure_hot_row()
measure_redo()
