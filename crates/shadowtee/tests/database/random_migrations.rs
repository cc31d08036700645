//! Production runs random ordinary migrations and writes while the follower lags or is stopped.
//!
//! The log must have production's rows after each transaction, and each generation its schema too.
//! `SHADOWTEE_MIGRATION_SEEDS=0..20` runs further seeds.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use shadowtee_database::{LoggedTransaction, Programs};
use shadowtee_snapshot::Generator;
use tokio_postgres::Client;

use crate::change_log::Followed;
use crate::divergence::reload_follower;
use crate::fixture::*;

const ROUND_COUNT: usize = 3;
const STEP_COUNT: usize = 40;
const SCHEMA: &str = "SET ROLE app; CREATE TYPE status AS ENUM ('new', 'paid');
    CREATE TABLE progress (id int PRIMARY KEY, step int, status status);
    INSERT INTO progress VALUES (1, 0, 'new');
    CREATE TABLE items (id int PRIMARY KEY, a int NOT NULL DEFAULT 1, b int CHECK (b < 5), c int UNIQUE);
    CREATE TABLE orders (id int PRIMARY KEY, a int, b int DEFAULT 2, c int);
    CREATE TABLE events (id int PRIMARY KEY, a int, b int, c int) PARTITION BY RANGE (id);
    CREATE TABLE events_0 PARTITION OF events FOR VALUES FROM (0) TO (3);
    CREATE TABLE events_1 PARTITION OF events FOR VALUES FROM (3) TO (1000);
    INSERT INTO items (id) SELECT generate_series(0, 4); INSERT INTO orders (id) SELECT generate_series(0, 4);
    INSERT INTO events (id) SELECT generate_series(0, 4)";
const WRITES: [&str; 4] = [
    "INSERT INTO {table} (id, {column}) VALUES ({step} + 10, {value})",
    "UPDATE {table} SET {column} = {value} WHERE id % 2 = {value} % 2",
    "UPDATE {table} SET {column} = NULL WHERE id = {value}",
    "DELETE FROM {table} WHERE id = (SELECT max(id) FROM {table})",
];
/// Production refuses some of them, which are then skipped.
const MIGRATIONS: [&str; 25] = [
    "ALTER TABLE {table} ADD n{step} int",
    "ALTER TABLE {table} ADD n{step} int NOT NULL DEFAULT {value}",
    "ALTER TABLE {table} ADD n{step} int; UPDATE {table} SET n{step} = id;
     ALTER TABLE {table} ALTER n{step} SET NOT NULL, ADD CHECK (n{step} IS NOT NULL)",
    "ALTER TABLE {table} DROP {column} CASCADE",
    "UPDATE {table} SET {column} = id; ALTER TABLE {table} DROP {column} CASCADE;
     INSERT INTO {table} (id) VALUES ({step} + 10)",
    "UPDATE {table} SET {column} = id WHERE {column} IS NULL; ALTER TABLE {table} ALTER {column} SET NOT NULL",
    "ALTER TABLE {table} ALTER {column} DROP NOT NULL; UPDATE {table} SET {column} = NULL",
    "ALTER TABLE {table} ALTER {column} SET DEFAULT {value}",
    "ALTER TABLE {table} ALTER {column} DROP DEFAULT",
    "UPDATE {table} SET {column} = 0; ALTER TABLE {table} ADD CONSTRAINT k{step} CHECK ({column} < 3)",
    "ALTER TABLE {table} ADD CONSTRAINT k{step} CHECK ({column} < 3) NOT VALID",
    "ALTER TABLE {table} VALIDATE CONSTRAINT {constraint}",
    "ALTER TABLE {table} DROP CONSTRAINT {constraint} CASCADE",
    "UPDATE {table} SET {column} = id; CREATE UNIQUE INDEX u{step} ON {table} ({column})",
    "CREATE UNIQUE INDEX u{step} ON {table} (id, {column})",
    "DROP INDEX {index}; UPDATE {table} SET {column} = 1",
    "UPDATE {table} SET {column} = 1; ALTER TABLE {table} ADD CONSTRAINT k{step} FOREIGN KEY ({column}) REFERENCES progress",
    "CREATE TABLE t{step} (id serial PRIMARY KEY, a int, b int NOT NULL DEFAULT 3); INSERT INTO t{step} (a) VALUES (7), (7)",
    "UPDATE {table} SET {column} = {column}; DROP TABLE {table} CASCADE",
    "CREATE VIEW v{step} AS SELECT sum({column}) AS total FROM {table};
     CREATE VIEW w{step} AS SELECT 2 * total AS total FROM v{step}",
    "CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
     CREATE OR REPLACE TRIGGER touch BEFORE UPDATE OF {column} ON {table} FOR EACH ROW EXECUTE FUNCTION touch()",
    "DROP FUNCTION touch CASCADE",
    "ALTER TYPE status ADD VALUE 's{step}' BEFORE 'paid'",
    "RESET ROLE; CREATE ROLE r{step}; SET ROLE app; GRANT SELECT ON {table} TO r{step}, PUBLIC",
    "REVOKE ALL ON {table} FROM PUBLIC",
];
const TABLES_QUERY: &str = "SELECT relname FROM pg_class WHERE relkind IN ('r', 'p') AND NOT relispartition \
    AND relnamespace = 'public'::regnamespace ORDER BY 1";
const SCHEMA_QUERIES: [&str; 8] = [
    "SELECT table_name, column_name, is_nullable, column_default FROM information_schema.columns \
     WHERE table_schema = 'public' ORDER BY 1, 2",
    "SELECT conrelid::regclass::text, pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384 ORDER BY 1, 2",
    "SELECT indexdef FROM pg_indexes WHERE schemaname = 'public' ORDER BY 1",
    "SELECT relname, coalesce(relacl, acldefault('r', relowner)), pg_get_viewdef(oid) FROM pg_class \
     WHERE relnamespace = 'public'::regnamespace ORDER BY 1",
    "SELECT prosrc FROM pg_proc WHERE pronamespace = 'public'::regnamespace",
    "SELECT pg_get_triggerdef(oid) FROM pg_trigger WHERE NOT tgisinternal ORDER BY 1",
    "SELECT enum_range(NULL::status)",
    "SELECT rolname FROM pg_roles WHERE rolname ~ '^r[0-9]' ORDER BY 1",
];
const IDENTIFIER_QUERY: &str = "SELECT system_identifier FROM pg_control_system()";

type Row = BTreeMap<String, Option<String>>;
/// By a table's name and a row's key.
type Rows = BTreeMap<String, BTreeMap<String, Row>>;

async fn list_names(client: &Client, query: &str) -> Vec<String> {
    query_text(client, query).await.lines().map(String::from).collect()
}

async fn read_rows(client: &Client) -> Rows {
    let mut tables = Rows::new();
    for name in list_names(client, TABLES_QUERY).await {
        let query =
            format!("SELECT it.id::text, key, value FROM {name} it, jsonb_each_text(to_jsonb(it))");
        let rows = tables.entry(name).or_default();
        for field in client.query(&query, &[]).await.unwrap() {
            rows.entry(field.get(0)).or_default().insert(field.get(1), field.get(2));
        }
    }
    tables
}

/// Commits one random transaction that production accepts, and returns its statements.
async fn commit_step(production: &Client, step: usize, random: &mut StdRng) -> String {
    loop {
        let mut tables = list_names(production, TABLES_QUERY).await;
        tables.retain(|name| name != "progress");
        let table = tables.choose(random).map_or("missing", String::as_str);
        let templates: &[&str] = if random.random_bool(0.5) { &WRITES } else { &MIGRATIONS };
        let mut script = (templates.choose(random).unwrap().replace("{table}", table))
            .replace("{step}", &step.to_string())
            .replace("{value}", &random.random_range(0..6).to_string());
        for (placeholder, query) in [
            (
                "{column}",
                "attname FROM pg_attribute WHERE attnum > 1 AND NOT attisdropped AND attrelid",
            ),
            (
                "{constraint}",
                "conname FROM pg_constraint WHERE contype IN ('c', 'f', 'u') AND conrelid",
            ),
            (
                "{index}",
                "indexrelid::regclass::text FROM pg_index WHERE NOT indisprimary AND indrelid",
            ),
        ] {
            let query = format!("SELECT {query} = to_regclass('{table}') ORDER BY 1");
            let names = list_names(production, &query).await;
            script =
                script.replace(placeholder, names.choose(random).map_or("missing", String::as_str));
        }
        let newest_label =
            "(SELECT enumlabel FROM pg_enum ORDER BY oid DESC LIMIT 1)::text::status";
        let update = format!("UPDATE progress SET step = {step}, status = {newest_label}");
        if production.batch_execute(&format!("SET ROLE app; {update}; {script}")).await.is_ok() {
            return script;
        }
    }
}

/// Applies `transaction` to `tables`, and checks that they equal `expected` in the tables and columns that both have.
fn check_transaction(tables: &mut Rows, transaction: &LoggedTransaction, expected: &Rows) {
    for change in transaction.changes.iter().map(|change| &change.row) {
        let Some(rows) = tables.get_mut(&change.table.name) else { continue };
        if let Some(key) = change.old_values.first() {
            rows.remove(key.as_ref().unwrap()).expect("the row exists");
        }
        if let Some(key) = change.new_values.first() {
            let names = change.table.columns.iter().map(|column| column.name.clone());
            rows.insert(key.clone().unwrap(), names.zip(change.new_values.clone()).collect());
        }
    }
    for (name, rows) in tables.iter().filter(|(name, _)| expected.contains_key(*name)) {
        assert_eq!(Vec::from_iter(rows.keys()), Vec::from_iter(expected[name].keys()), "{name}");
        for (key, row) in rows {
            for (column, value) in &expected[name][key] {
                assert_eq!(row.get(column).unwrap_or(value), value, "{name} {key} {column}");
            }
        }
    }
}

/// Checks that the rows of `transaction` have each column that production had both in `first` and in `expected`.
fn check_columns(transaction: &LoggedTransaction, first: &Rows, expected: &Rows) {
    let get_row = |tables: &Rows, name| tables.get(name)?.values().next().cloned();
    for table in transaction.changes.iter().map(|change| &change.row.table) {
        let Some((first, expected)) =
            get_row(first, &table.name).zip(get_row(expected, &table.name))
        else {
            continue;
        };
        for name in first.keys().filter(|name| expected.contains_key(*name)) {
            assert!(table.columns.iter().any(|it| it.name == *name), "{} lacks {name}", table.name);
        }
    }
}

async fn check_seed(programs: &Programs, seed: u64) {
    let mut followed = Followed::start(programs, SCHEMA, KEEP_ALL_POLICY).await;
    let mut random = StdRng::seed_from_u64(seed);
    let mut identifier =
        followed.fixture.start_shadow_on(&followed.snapshot).await.query(IDENTIFIER_QUERY).await;
    for round in 0..ROUND_COUNT {
        let (first, mut states) = (read_rows(&followed.production).await, Vec::new());
        // The name of a table or column that is both added and dropped can be unknown to the follower.
        let mut is_ambiguous = false;
        for step in (1..=STEP_COUNT).map(|index| round * STEP_COUNT + index) {
            let script = commit_step(&followed.production, step, &mut random).await;
            eprintln!("seed {seed}, step {step}: {script}");
            is_ambiguous |= (round * STEP_COUNT + 1..step).any(|it| {
                script.contains(&format!("DROP n{it} "))
                    || script.contains(&format!("DROP TABLE t{it} "))
            });
            states.push(read_rows(&followed.production).await);
            match random.random_range(0..20) {
                0 => {
                    followed.generator.stop().await.unwrap();
                    followed.generator =
                        Generator::start(followed.fixture.builder.clone()).await.unwrap();
                }
                1..=3 => followed.generator.follow_during(tokio::task::yield_now()).await,
                _ => {}
            }
        }
        let transactions = followed.read_through_now().await;
        let transactions = transactions.unwrap_or_else(|| {
            panic!("the log has ended: {:?}", followed.generator.describe_divergence())
        });
        assert_eq!(transactions.len(), STEP_COUNT);
        let mut tables = first.clone();
        for (transaction, expected) in transactions.iter().zip(&states) {
            check_transaction(&mut tables, transaction, expected);
            check_columns(transaction, &first, expected);
        }

        reload_follower(&mut followed).await;
        let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
        let client = shadow.connect().await;
        assert_eq!(Some(&read_rows(&client).await), states.last());
        for query in SCHEMA_QUERIES {
            let expected = query_text(&followed.production, query).await;
            assert_eq!(query_text(&client, query).await, expected);
        }
        let previous_identifier =
            std::mem::replace(&mut identifier, query_text(&client, IDENTIFIER_QUERY).await);
        eprintln!("seed {seed}, round {round}: reloaded: {}", identifier != previous_identifier);
        assert!(identifier == previous_identifier || is_ambiguous, "production was read again");
    }
}

async fn check_seeds(programs: &Programs, default_seed: u64) {
    let seeds = std::env::var("SHADOWTEE_MIGRATION_SEEDS").map(|text| {
        let (start, end) = text.split_once("..").expect("the seeds are a range");
        start.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds.unwrap_or(default_seed..default_seed + 1) {
        check_seed(programs, seed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_has_every_state_on_the_system_release() {
    check_seeds(&find_system_programs(), 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_has_every_state_on_the_newest_release() {
    check_seeds(&find_newest_programs(), 2).await;
}
