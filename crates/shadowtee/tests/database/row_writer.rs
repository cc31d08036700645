//! A writer undoes and repeats a service's rows exactly, and the change stream omits it.

use std::sync::Arc;
use std::time::Duration;

use shadowtee_capture::{RowChange, TableSchema, Timestamp};
use shadowtee_database::{ChangeStream, LoggedChange, LoggedTransaction, Programs, StatementError};

use crate::fixture::*;

/// Changes to the tables of `schema.sql`.
pub const CHANGES: [&str; 10] = [
    r#"INSERT INTO customers (name, email, aliases, home, profile, attributes, photo, stay)
       VALUES ('Zebediah', 'Quixote@host', '{Zebediah,NULL,"a b"}', ('Quixote Way', 1, '{}'),
               '{"z": null, "aa": [true]}', 'a => Quixote', 'Quixote', '[1,5]')"#,
    "UPDATE customers SET name = name || 'x', home = NULL",
    "UPDATE orders SET total = 7, is_gift = NOT is_gift, ratio = 0.1",
    "INSERT INTO orders (customer_id, note, placed_at, token) SELECT 1, repeat('Quixote', n), '2026-01-02 09:00+09', uuid_nil() FROM generate_series(1, 3) n",
    "UPDATE orders SET id = id + 100 WHERE note = 'Quixote'; DELETE FROM orders WHERE id = 3",
    r#"INSERT INTO "Billing Dept"."Line ""Items""" VALUES ('2027-05-05', 'Zebediah', 77);
       UPDATE "Billing Dept"."Line ""Items""" SET amount = -amount WHERE amount IN (2, 77);
       DELETE FROM "Billing Dept"."Line ""Items""" WHERE amount IN (3, 51)"#,
    "INSERT INTO login_events VALUES ('order', NULL), ('order', NULL); DELETE FROM ONLY events",
    "INSERT INTO no_columns SELECT FROM generate_series(1, 2)",
    "INSERT INTO odd_types VALUES ('a', 'Key', '192.0.2.1', '[]', B'101', true), ('a', 'Other', NULL, NULL, NULL, NULL);
     UPDATE odd_types SET code = 'b' WHERE name = 'KEY'; DELETE FROM odd_types WHERE name = 'other'",
    // Row by row, no value is in use twice.
    "UPDATE seats SET number = 0 WHERE id = 1; UPDATE seats SET number = 1 WHERE id = 2;
     UPDATE seats SET number = 2 WHERE id = 1; INSERT INTO seats VALUES (3, 0); DELETE FROM seats WHERE id = 3",
];
pub const SCHEMA: &str = concat!(
    include_str!("schema.sql"),
    "CREATE DOMAIN flag AS bool;
     CREATE TABLE odd_types (code char(3), name citext PRIMARY KEY, host inet, detail json, bits bit(3), flag flag);
     CREATE TABLE seats (id int PRIMARY KEY, number int UNIQUE);
     INSERT INTO seats VALUES (1, 1), (2, 2);"
);

/// Returns the rows of every table, in order.
pub async fn dump_tables(shadow: &Shadow) -> String {
    let client = shadow.database.get_first_database().connect_as_admin().await.unwrap();
    let query = "SELECT format('SELECT %L, t::text FROM ONLY %1$s t ORDER BY 2;', oid::regclass)
                 FROM pg_class WHERE relkind = 'r' AND oid >= 16384 ORDER BY 1";
    query_text(&client, &query_text(&client, query).await).await
}

pub async fn read_rows(stream: &mut ChangeStream) -> Vec<RowChange> {
    let transactions = stream.read_committed().await.unwrap().transactions;
    transactions.into_iter().flat_map(|transaction| transaction.changes).collect()
}

fn create_transactions(rows: &[RowChange]) -> [LoggedTransaction; 1] {
    let changes =
        rows.iter().cloned().map(|row| LoggedChange { row, unchanged_columns: Vec::new() });
    let (timestamp, time_error) = (Timestamp::default(), Duration::ZERO);
    [LoggedTransaction { timestamp, time_error, changes: changes.collect() }]
}

async fn check_undo(programs: &Programs) {
    let fixture = Fixture::create_with_programs(programs, SCHEMA, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let mut writer = shadow.database.get_first_database().open_row_writer().await.unwrap();
    let original = dump_tables(&shadow).await;
    let others = [
        "UPDATE customers SET id = DEFAULT WHERE email = 'quixote@host'",
        "UPDATE \"Billing Dept\".\"Line \"\"Items\"\"\" SET day = day + 400 WHERE amount = 1",
        "DELETE FROM no_columns; UPDATE bookings SET room = room",
    ];
    for change in CHANGES.iter().chain(&others) {
        shadow.query(change).await;
    }
    let (changed, rows) = (dump_tables(&shadow).await, read_rows(&mut stream).await);
    assert_ne!(changed, original);
    for _ in 0..2 {
        writer.undo_rows(&rows).await.unwrap();
        assert_eq!(dump_tables(&shadow).await, original);
        writer.apply_logged(&create_transactions(&rows)).await.unwrap();
        assert_eq!(dump_tables(&shadow).await, changed);
    }
    assert_eq!(read_rows(&mut stream).await, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn undoes_and_repeats_any_rows_on_the_system_release() {
    check_undo(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn undoes_and_repeats_any_rows_on_the_newest_release() {
    check_undo(&find_newest_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_call_has_no_effect_and_leaves_the_writer_usable() {
    let script = "SET ROLE app; CREATE TABLE items (id int PRIMARY KEY, price int, note text);
                  CREATE TABLE queue (id int); INSERT INTO items VALUES (1, 10, 'a'), (2, 20, 'b')";
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    // Each writer has an origin, and the server has room for only ten.
    for _ in 0..12 {
        shadow.database.get_first_database().open_row_writer().await.unwrap();
    }
    let mut writer = shadow.database.get_first_database().open_row_writer().await.unwrap();
    shadow.query("UPDATE items SET price = price + 1").await;
    let updates = read_rows(&mut stream).await;
    shadow.query("DELETE FROM items WHERE id = 1").await;
    let deletion = read_rows(&mut stream).await;
    shadow.query("TRUNCATE queue").await;
    let truncation = read_rows(&mut stream).await;

    let error = writer.undo_rows(&updates).await.unwrap_err();
    assert!(matches!(error, StatementError::RowCount { row_count: 0, .. }), "{error}");
    let error = writer.undo_rows(&[truncation, deletion.clone()].concat()).await.unwrap_err();
    assert_contains(&error.to_string(), "\"queue\" lacks its row images");
    let locker = shadow.connect().await;
    locker.batch_execute("BEGIN; SELECT FROM items FOR UPDATE").await.unwrap();
    let rows = [updates.clone(), deletion].concat();
    assert!(writer.undo_rows(&rows).await.unwrap_err().is_lock_timeout());
    locker.batch_execute("ROLLBACK").await.unwrap();
    assert_eq!(shadow.query("TABLE items").await, "2|21|b");
    writer.undo_rows(&rows).await.unwrap();

    // Only the price is set, although the old note is not the stored one.
    shadow.query("UPDATE items SET note = 'newer'").await;
    writer.apply_logged(&create_transactions(&updates[..1])).await.unwrap();
    let RowChange { table, operation, old_values, new_values } = &updates[1];
    let subset = RowChange {
        table: Arc::new(TableSchema { columns: table.columns[..2].into(), ..(**table).clone() }),
        operation: *operation,
        old_values: old_values[..2].into(),
        new_values: new_values[..2].into(),
    };
    writer.apply_logged(&create_transactions(&[subset])).await.unwrap();
    assert_eq!(shadow.query("TABLE items ORDER BY id").await, "1|11|newer\n2|21|newer");
}

#[tokio::test(flavor = "multi_thread")]
async fn restores_a_row_that_violates_a_constraint_that_is_not_valid() {
    let script = "SET ROLE app; CREATE DOMAIN amount AS int;
        CREATE TABLE items (id int PRIMARY KEY, price int, stock amount) PARTITION BY RANGE (id);
        CREATE TABLE all_items PARTITION OF items DEFAULT; INSERT INTO items VALUES (1, -1, -1);
        ALTER TABLE items ADD CONSTRAINT positive CHECK (price > 0) NOT VALID";
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    let shadow = fixture.start_shadow().await;
    shadow.query("ALTER DOMAIN amount ADD CHECK (VALUE > 0) NOT VALID").await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let reader = shadow.connect().await;
    reader.batch_execute("BEGIN; TABLE items").await.unwrap();
    for _ in 0..2 {
        let mut writer = shadow.database.get_first_database().open_row_writer().await.unwrap();
        shadow.query("UPDATE items SET price = 1, stock = 1").await;
        writer.undo_rows(&read_rows(&mut stream).await).await.unwrap();
        assert_eq!(shadow.query("TABLE items").await, "1|-1|-1");
    }
    let result = shadow.connect().await.batch_execute("INSERT INTO items VALUES (2, -1, 1)").await;
    assert_contains(&format!("{result:?}"), "positive");
    assert_eq!(stream.read_committed().await.unwrap().transactions, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_applier_finds_a_recently_updated_row_without_its_index() {
    const ROUND_COUNT: usize = 50;
    let schema = "CREATE TABLE counters (id int PRIMARY KEY, total int);
        CREATE TABLE parts (id int PRIMARY KEY, total int) PARTITION BY RANGE (id);
        CREATE TABLE low PARTITION OF parts FOR VALUES FROM (0) TO (10);
        CREATE TABLE high PARTITION OF parts FOR VALUES FROM (10) TO (20);
        INSERT INTO counters SELECT id, 0 FROM generate_series(1, 3) id;
        INSERT INTO parts VALUES (1, 0), (11, 0); ALTER TABLE counters OWNER TO app;
        ALTER TABLE parts OWNER TO app";
    let fixture =
        Fixture::create_with_programs(&find_system_programs(), schema, KEEP_ALL_POLICY).await;
    let [source, copy] = [fixture.start_shadow().await, fixture.start_shadow().await];
    let mut stream = source.database.get_first_database().open_change_stream().await.unwrap();
    let mut writer = copy.database.get_first_database().open_applier().await.unwrap();
    let mut repeat_script = async |script: &str| {
        source.query(script).await;
        let [transaction] = create_transactions(&read_rows(&mut stream).await);
        writer.apply_in_subtransactions(&[Arc::new(transaction)], "SELECT 1").await.unwrap();
    };
    for _ in 0..ROUND_COUNT {
        repeat_script("UPDATE counters SET total = total + 1 WHERE id = 1").await;
        repeat_script(
            "UPDATE counters SET total = total + id; UPDATE parts SET total = total + id",
        )
        .await;
    }
    // Each of these leaves a remembered location without its row.
    for script in [
        "DELETE FROM counters WHERE id = 1; INSERT INTO counters VALUES (1, 7)",
        "UPDATE counters SET id = 4 WHERE id = 2; UPDATE counters SET id = 2 WHERE id = 3",
        "DELETE FROM parts WHERE id = 11; UPDATE parts SET id = 11",
    ] {
        repeat_script(script).await;
        repeat_script(
            "UPDATE counters SET total = total + id; UPDATE parts SET total = total + id",
        )
        .await;
    }
    query_text(writer.client(), "SELECT pg_stat_force_next_flush()").await;
    let query = "SELECT sum(idx_scan) FROM pg_stat_user_tables";
    let scan_count: usize = query_text(writer.client(), query).await.parse().unwrap();
    assert!((1..ROUND_COUNT).contains(&scan_count), "scan_count = {scan_count}");
    assert_eq!(dump_tables(&copy).await, dump_tables(&source).await);
}
