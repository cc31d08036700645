//! What a migration and a running service do to schema and data is reported.

use shadowtee_database::{MigrationEffect, MigrationObserver, Programs};

use crate::fixture::*;

const SCHEMA: &str = "
SET ROLE app;
CREATE TYPE state AS ENUM ('open');
CREATE TABLE prices (id serial PRIMARY KEY, cents int, note text);
CREATE INDEX prices_by_cents ON prices (cents);
CREATE TABLE invoices (id serial PRIMARY KEY, total int, tip int);
CREATE TABLE coupons (code text);
CREATE TABLE regions (name text);
CREATE TABLE rates (percent int);
CREATE TABLE events (day int) PARTITION BY RANGE (day);
CREATE TABLE events_low PARTITION OF events FOR VALUES FROM (0) TO (10);
CREATE TABLE alembic_version (version_num text);
CREATE VIEW region_names AS SELECT name FROM regions;
CREATE FUNCTION get_fee(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE refunds (price int REFERENCES prices);
CREATE MATERIALIZED VIEW price_count AS SELECT count(*) FROM prices;
CREATE SCHEMA billing;
GRANT USAGE ON SCHEMA billing TO reader;
GRANT SELECT (name) ON regions TO reader;
INSERT INTO prices (cents) SELECT generate_series(1, 50);
INSERT INTO rates VALUES (1);
INSERT INTO alembic_version VALUES ('a');
";

/// Each statement runs in its own transaction. Effects that fail the gate start with `!`.
const MIGRATIONS: [(&[&str], &[&str]); 3] = [
    (
        &[
            "CREATE TABLE tips (id serial PRIMARY KEY, price int REFERENCES prices, code text UNIQUE)",
            "INSERT INTO tips (price) VALUES (1)",
            "ALTER TABLE prices ADD tax int NOT NULL DEFAULT 0, ADD tip_id int REFERENCES tips",
            "CREATE INDEX CONCURRENTLY prices_by_note ON prices (note)",
            "ALTER TYPE state ADD VALUE 'closed'",
            "UPDATE alembic_version SET version_num = 'b'",
            "UPDATE rates SET percent = 1",
            "BEGIN; DELETE FROM rates; DROP TABLE coupons; ROLLBACK",
            "DROP VIEW region_names; CREATE VIEW region_names AS SELECT name FROM regions",
            "CREATE TEMP TABLE scratch AS SELECT 1; ANALYZE prices",
        ],
        &[
            "added column prices.tax",
            "added column prices.tip_id",
            "added constraint prices_tip_id_fkey on table prices",
            "added index prices_by_note",
            "added table tips",
            "added value closed of type state",
            "recorded its history in table alembic_version",
            "wrote rows to the new table tips",
        ],
    ),
    (
        &[
            "DROP TABLE invoices",
            "DROP TABLE coupons; CREATE TABLE coupons (code text)",
            "ALTER TABLE prices ALTER cents TYPE int USING cents * 100",
            "TRUNCATE rates",
            "ALTER TABLE regions ADD code int NOT NULL, ADD CHECK (name <> '')",
            "CREATE OR REPLACE FUNCTION get_fee(int) RETURNS int LANGUAGE sql AS 'SELECT 2'",
        ],
        &[
            "! dropped table invoices",
            "! changed function get_fee(integer)",
            "! replaced table coupons",
            "! rewrote table prices",
            "! rewrote table rates",
            "! added column regions.code",
            "! added constraint regions_name_check on table regions",
        ],
    ),
    (
        &[
            "SET synchronous_commit = off",
            "ALTER TABLE invoices DROP tip, ALTER total SET DEFAULT 5",
            "DROP INDEX prices_by_cents",
            "CREATE TRIGGER skip BEFORE UPDATE ON coupons FOR EACH ROW
             EXECUTE FUNCTION suppress_redundant_updates_trigger()",
            "INSERT INTO events VALUES (1), (2)",
            "SELECT setval('prices_id_seq', 1), nextval('invoices_id_seq')",
            "UPDATE prices SET cents = cents + 1 WHERE id <= 30; DELETE FROM prices WHERE id = 50",
        ],
        &[
            "! dropped column invoices.tip",
            "! dropped index prices_by_cents",
            "! changed column invoices.total from integer to integer DEFAULT 5",
            "! set back sequence prices_id_seq",
            "! added trigger skip on table coupons",
            "! 2 rows of events",
            "! 31 rows of prices",
        ],
    ),
];

fn format_effect(effect: &MigrationEffect) -> String {
    match effect {
        MigrationEffect::Addition(description) => description.clone(),
        MigrationEffect::SchemaChange(description) => format!("! {description}"),
        MigrationEffect::DataChange { table, row_count } => {
            format!("! {row_count} rows of {table}")
        }
    }
}

/// A superuser's migration that withdraws access or protection and creates a large object, and its effects.
const RESTRICTION: (&str, &[&str]) = (
    "SET search_path = public; ALTER TABLE refunds DISABLE TRIGGER ALL; SELECT lo_create(0);
     REVOKE USAGE ON SCHEMA billing FROM reader; REVOKE EXECUTE ON FUNCTION get_fee FROM PUBLIC;
     REVOKE SELECT (name) ON regions FROM reader; REVOKE DELETE ON rates FROM app;
     REVOKE TEMPORARY ON DATABASE shop FROM PUBLIC; REVOKE pg_read_all_data FROM reader;
     ALTER VIEW region_names SET (security_barrier); REFRESH MATERIALIZED VIEW price_count WITH NO DATA",
    &[
        "! dropped membership of reader in role pg_read_all_data",
        "! dropped privilege DELETE of the owner on table rates",
        "! dropped privilege EXECUTE of PUBLIC on function get_fee(integer)",
        "! dropped privilege SELECT of reader on column regions.name",
        "! dropped privilege TEMPORARY of PUBLIC on database shop",
        "! dropped privilege USAGE of reader on schema billing",
        "! changed constraint refunds_price_fkey on table refunds",
        "! changed materialized view price_count",
        "! changed view region_names",
        "! 1 rows of pg_largeobject",
    ],
);

async fn check_effects(programs: &Programs) {
    let fixture = Fixture::create_with_programs(programs, SCHEMA, KEEP_ALL_POLICY).await;
    let snapshot = fixture.builder.create_snapshot().await.unwrap();
    let shadow = fixture.start_shadow_on(&snapshot).await;
    let observer = MigrationObserver::start(&shadow.database).await.unwrap();
    let admin = shadow.database.get_first_database().connect_as_admin().await.unwrap();
    query_text(&admin, RESTRICTION.0).await;
    let image = shadow.database.freeze_migration(observer).await.unwrap();
    assert_eq!(Vec::from_iter(image.migration_effects().iter().map(format_effect)), RESTRICTION.1);
    for (statements, expected) in MIGRATIONS {
        let shadow = fixture.start_shadow_on(&snapshot).await;
        let observer = MigrationObserver::start(&shadow.database).await.unwrap();
        let client = shadow.connect().await;
        for statement in statements {
            query_text(&client, statement).await;
        }
        let image = shadow.database.freeze_migration(observer).await.unwrap();
        assert_eq!(Vec::from_iter(image.migration_effects().iter().map(format_effect)), expected);
    }

    let shadow = fixture.start_shadow_on(&snapshot).await;
    drop(shadow.database.get_first_database().open_change_stream().await.unwrap());
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let client = shadow.connect().await;
    for (statement, expected) in [
        ("CREATE TABLE tips (id serial PRIMARY KEY)", &["CREATE TABLE public.tips"][..]),
        ("CREATE TABLE IF NOT EXISTS tips (id int); DROP TABLE IF EXISTS absent", &[]),
        ("CREATE TEMP TABLE scratch (id serial PRIMARY KEY); CREATE INDEX ON scratch (id)", &[]),
        ("DROP TABLE scratch", &[]),
        ("BEGIN; DROP TABLE tips; ROLLBACK", &[]),
        ("ALTER TABLE invoices DROP tip", &["ALTER TABLE public.invoices"]),
        ("DROP INDEX CONCURRENTLY prices_by_cents", &["DROP INDEX public.prices_by_cents"]),
        ("DO $$ BEGIN DROP TABLE rates; END $$", &["DROP TABLE public.rates"]),
        ("GRANT SELECT ON tips TO reader", &["GRANT"]),
    ] {
        query_text(&client, statement).await;
        let transactions = stream.read_committed().await.unwrap().transactions.into_iter();
        let changes = transactions.flat_map(|transaction| transaction.schema_changes);
        assert_eq!(Vec::from_iter(changes), expected, "{statement}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_effects_on_the_system_release() {
    check_effects(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reports_effects_on_the_newest_release() {
    check_effects(&find_newest_programs()).await;
}

#[tokio::test]
async fn each_destructive_change_of_a_rare_object_is_listed() {
    let schema = "
        CREATE TABLE orders (id int GENERATED BY DEFAULT AS IDENTITY PRIMARY KEY);
        CREATE TABLE prices (id int PRIMARY KEY);
        CREATE TABLE bookings (id int PRIMARY KEY, first_day int, last_day int);
        CREATE TEXT SEARCH CONFIGURATION shop (COPY = english);
        CREATE OPERATOR === (LEFTARG = int, RIGHTARG = int, FUNCTION = int4eq);
        CREATE CAST (text AS int) WITH INOUT AS ASSIGNMENT;
        CREATE COLLATION bytewise FROM \"C\"";
    let migration = "
        SET search_path = public;
        ALTER TABLE orders ALTER id SET GENERATED ALWAYS;
        ALTER TABLE prices REPLICA IDENTITY NOTHING;
        CREATE TABLE coupons (id int); ALTER TABLE coupons REPLICA IDENTITY NOTHING;
        ALTER TEXT SEARCH CONFIGURATION shop DROP MAPPING FOR asciiword;
        DROP OPERATOR === (int, int); DROP CAST (text AS int); DROP COLLATION bytewise;
        ALTER TABLE bookings ADD seats int4range,
            ADD CONSTRAINT overlap EXCLUDE USING gist (seats WITH &&, int4range(first_day, last_day) WITH &&);
        CREATE TABLE sale_prices () INHERITS (prices); INSERT INTO sale_prices VALUES (1)";
    let fixture = Fixture::create(schema, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    let observer = MigrationObserver::start(&shadow.database).await.unwrap();
    let admin = shadow.database.get_first_database().connect_as_admin().await.unwrap();
    query_text(&admin, migration).await;
    let image = shadow.database.freeze_migration(observer).await.unwrap();
    let effects = image.migration_effects().iter().map(format_effect);
    assert_eq!(
        Vec::from_iter(effects.filter(|effect| effect.starts_with('!'))),
        [
            "! dropped cast (pg_catalog.text AS integer)",
            "! dropped collation public.bytewise",
            "! dropped operator public.===(integer,integer)",
            "! changed column orders.id from integer NOT NULL IDENTITY to integer NOT NULL ALWAYS IDENTITY",
            "! changed text search configuration public.shop",
            "! added constraint overlap on table bookings",
            "! changed the replica identity of table prices",
            "! 1 rows of prices",
        ]
    );
}
