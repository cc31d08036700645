"""A test file restores a schema's less common objects, and the table that a migration reads.

Trigger:  the response depends on an extension, an index on a function that names another without its
          schema, a trigger, an inherited table, an identity column, row security, a materialized
          view and a parameter of the database. Both versions' migration fails unless it finds its
          history, which no request reads.
Expected: the control reproduces every request from the file.
"""

import json

from cluster import SYSTEM_PYTHON, Request
from user_cluster import Case, UserCluster, exit_with_result

MIGRATION_SCRIPT = """import os, psycopg2
cursor = psycopg2.connect(os.environ["DATABASE_URL"]).cursor()
cursor.execute("SELECT 1 / count(*) FROM schema_migrations")"""
MIGRATION_COMMAND = json.dumps([SYSTEM_PYTHON, "-c", MIGRATION_SCRIPT])

case = Case(
    """
    inbound."POST /dishes".keep = ["response.*"]
    table."*".keep = ["id", "price", "size", "version", "code"]
    table."Menu Data.dishes".keep = ["id", "price", "size", "code"]
    """,
    settings={f"service.{name}.migration_command": MIGRATION_COMMAND for name in ("v1", "v2")},
    schema="""
    CREATE EXTENSION citext;
    ALTER DATABASE postgres SET timezone = 'Asia/Tokyo';
    CREATE ROLE waiter;
    CREATE SCHEMA "Menu Data" AUTHORIZATION waiter;
    CREATE TYPE size AS ENUM ('small', 'large');
    CREATE FUNCTION add_tax(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 + 7';
    CREATE FUNCTION get_gross(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT add_tax($1)';
    CREATE TABLE "Menu Data".dishes (
        id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, price int, size size, code citext);
    CREATE INDEX ON "Menu Data".dishes (get_gross(price));
    CREATE TABLE specials (version int) INHERITS ("Menu Data".dishes);
    CREATE FUNCTION raise_price() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN NEW.price := NEW.price + 1; RETURN NEW; END';
    CREATE TRIGGER raise_price BEFORE INSERT ON "Menu Data".dishes
        FOR EACH ROW EXECUTE FUNCTION raise_price();
    ALTER TABLE "Menu Data".dishes ENABLE ROW LEVEL SECURITY;
    CREATE POLICY small_dishes ON "Menu Data".dishes TO waiter USING (size = 'small');
    GRANT SELECT ON "Menu Data".dishes TO waiter;
    INSERT INTO "Menu Data".dishes (price, size, code)
        VALUES (100, 'small', 'a'), (200, 'large', 'a');
    INSERT INTO specials VALUES (50, 400, 'small', 'a', 1);
    CREATE MATERIALIZED VIEW totals AS SELECT sum(price) AS price FROM "Menu Data".dishes;
    GRANT SELECT ON totals TO waiter;
    CREATE TABLE schema_migrations (version int PRIMARY KEY);
    INSERT INTO schema_migrations VALUES (1);
    """,
)


@case.add_route("POST /dishes")
def create_dish(request: Request) -> dict:
    insert = """INSERT INTO "Menu Data".dishes (price, size, code) VALUES (800, 'small', 'a')"""
    dish = request.execute_sql(f"{insert} RETURNING id, price")[0]
    query = """SET LOCAL ROLE waiter;
        SELECT sum(get_gross(price)) AS total, current_setting('timezone') AS zone,
               (SELECT price FROM totals) AS stored_total
        FROM "Menu Data".dishes WHERE code = 'A'"""
    return dish | request.execute_sql(query)[0]


def test_case(cluster: UserCluster) -> None:
    responses = [
        cluster.send_request("dish", "POST", "/dishes", {}, session="chef").parse_json()
        for _ in range(2)
    ]
    cluster.replay_traffic("v1")
    result = json.loads(cluster.run_command("export", "--sample", "1", "-o", "sample", "--json"))
    keys = ["request_count", "unverifiable_count", "omitted_tables"]
    expected = [
        {"id": 4, "price": 801, "total": 2131, "stored_total": 702, "zone": "Asia/Tokyo"},
        2,
        0,
        [],
    ]
    exit_with_result(expected, [responses[1], *(result[key] for key in keys)])


case.run_test(test_case)
