//! The change log continues across the changes of production's schema that the follower repeats.

use std::time::Duration;

use shadowtee_snapshot::{Generator, is_slot_taken_over};

use crate::change_log::Followed;
use crate::divergence::{count_rows_until_end, reload_follower};
use crate::fixture::*;

const SCHEMA: &str = "SET ROLE app; CREATE TABLE customers (id int PRIMARY KEY);
    CREATE TABLE orders (id int PRIMARY KEY, customer_id int REFERENCES customers, total int);
    CREATE TABLE archive (PRIMARY KEY (id)) INHERITS (orders);
    INSERT INTO customers VALUES (1); INSERT INTO orders VALUES (1, 1, 5); INSERT INTO archive VALUES (2, 1, 6)";
const QUERIES: [&str; 4] = [
    "SELECT * FROM customers ORDER BY id",
    "SELECT * FROM orders ORDER BY id",
    "SELECT table_name, column_name, is_nullable, column_default FROM information_schema.columns \
     WHERE table_schema = 'public' ORDER BY 1, 2",
    "SELECT conname FROM pg_constraint WHERE oid >= 16384 ORDER BY 1",
];

async fn start_followed() -> Followed {
    Followed::start(&find_system_programs(), SCHEMA, KEEP_ALL_POLICY).await
}

/// Commits each of `changes`, and checks that the log continues into a generation that equals production.
async fn check_changes(followed: &mut Followed, changes: &[&str]) {
    for change in changes {
        assert_eq!(count_rows_until_end(followed, change).await, None, "{change}");
        let snapshot = followed.generator.create_snapshot().await.unwrap();
        assert!(followed.read_through_now().await.is_some(), "{change}");
        let shadow = followed.fixture.start_shadow_on(&snapshot).await;
        for query in QUERIES {
            let expected = query_text(&followed.production, query).await;
            assert_eq!(shadow.query(query).await, expected, "{change}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_a_required_column_with_a_backfill() {
    let change = "ALTER TABLE customers ADD rank int; INSERT INTO customers VALUES (2);
        UPDATE customers SET rank = id; ALTER TABLE customers ALTER rank SET NOT NULL";
    check_changes(&mut start_followed().await, &[change]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_the_columns_of_an_inheritance_parent_and_drops_a_foreign_key() {
    let changes = [
        "UPDATE orders SET total = 7; ALTER TABLE orders ADD fee int DEFAULT 3; UPDATE archive SET total = 8",
        "ALTER TABLE orders DROP customer_id; UPDATE orders SET fee = 4",
    ];
    check_changes(&mut start_followed().await, &changes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_of_empty_tables_can_be_recreated_and_dropped() {
    let mut followed = start_followed().await;
    followed.generator.stop().await.unwrap();
    let create =
        "SET ROLE app; CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1)";
    followed.production.batch_execute(create).await.unwrap();
    followed.fixture.builder.config.snapshot.empty_tables = vec!["staging".into()];
    followed.generator = Generator::start(followed.fixture.builder.clone()).await.unwrap();
    let recreate = format!("DROP TABLE staging; {create}");
    check_changes(&mut followed, &["", &recreate, "DROP TABLE staging"]).await;
    followed.generator.stop().await.unwrap();
    followed.generator = Generator::start(followed.fixture.builder.clone()).await.unwrap();
    check_changes(&mut followed, &[create]).await;
    followed.fixture.builder.create_snapshot().await.unwrap();

    // A copy cannot tell a renamed table from one that the operator has forgotten.
    followed.production.batch_execute("ALTER TABLE staging RENAME TO imports").await.unwrap();
    let error = followed.fixture.builder.create_snapshot().await.unwrap_err();
    assert_contains(&error.to_string(), "matches no table");
    followed.production.batch_execute("DROP TABLE imports").await.unwrap();
    followed.fixture.builder.create_snapshot().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_ends_without_a_schema_check_when_a_table_gets_its_first_child() {
    let script = "SET ROLE app; CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE later (id int PRIMARY KEY)";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    followed.production.batch_execute("ALTER TABLE later INHERIT events").await.unwrap();
    // The first batch after the check's interval of 1 s notices it.
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(followed.read_through_now().await, None);
    reload_follower(&mut followed).await;
    assert_eq!(followed.commit("INSERT INTO later VALUES (1)").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_that_is_dropped_while_the_node_is_stopped_keeps_its_earlier_changes() {
    let mut followed = start_followed().await;
    followed.generator.stop().await.unwrap();
    followed.production.batch_execute("UPDATE ONLY orders SET total = 77").await.unwrap();
    followed.production.batch_execute("ALTER TABLE orders DROP total").await.unwrap();
    followed.generator = Generator::start(followed.fixture.builder.clone()).await.unwrap();
    let transactions = followed.read_through_now().await.unwrap();
    assert!(format!("{transactions:?}").contains("\"77\""), "the log lacks the update");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_column_can_follow_one_that_was_added_and_dropped_unseen() {
    let changes = [
        "ALTER TABLE customers ADD draft int; UPDATE customers SET draft = 1; ALTER TABLE customers DROP draft",
        "ALTER TABLE customers ADD rank int; UPDATE customers SET rank = 1",
    ];
    let mut followed = start_followed().await;
    for change in changes {
        followed.commit(change).await;
    }
    check_changes(&mut followed, &[""]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_constraint_follows_the_rows_that_violate_it_and_precedes_no_later_one() {
    let changes = [
        "UPDATE orders SET total = NULL; UPDATE orders SET total = 1;
         ALTER TABLE orders ALTER total SET NOT NULL, ADD CONSTRAINT small CHECK (total < 9)",
        "INSERT INTO orders VALUES (3, 1, 1); DELETE FROM orders WHERE id = 3;
         ALTER TABLE ONLY orders ADD CONSTRAINT single UNIQUE (total)",
        "ALTER TABLE orders DROP CONSTRAINT single; INSERT INTO orders VALUES (3, 1, 1);
         DELETE FROM orders WHERE id = 3; ALTER TABLE ONLY orders ADD CONSTRAINT single UNIQUE (total)",
        "ALTER TABLE orders DROP CONSTRAINT small; UPDATE orders SET total = 10",
    ];
    check_changes(&mut start_followed().await, &changes).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rename_that_is_undone_ends_the_log_whatever_the_name_and_the_order_of_transaction_ids() {
    let mut followed = start_followed().await;
    followed.commit("CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1); DROP TABLE staging").await;
    let script = "ALTER TABLE customers RENAME TO staging; INSERT INTO staging VALUES (2);
        ALTER TABLE staging RENAME TO customers";
    assert_eq!(count_rows_until_end(&mut followed, script).await, Some(0));

    reload_follower(&mut followed).await;
    let older = followed.fixture.production.connect().await;
    older.batch_execute("BEGIN; SELECT txid_current()").await.unwrap();
    let script = "ALTER TABLE customers RENAME TO moved; INSERT INTO moved VALUES (3)";
    followed.production.batch_execute(script).await.unwrap();
    older.batch_execute("ALTER TABLE moved RENAME TO customers; COMMIT").await.unwrap();
    assert_eq!(followed.read_through_now().await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_label_ends_the_log_only_for_an_enum_that_is_masked() {
    let script = "SET ROLE app; CREATE TYPE status AS ENUM ('new'); CREATE TYPE diet AS ENUM ('any', 'vegan');
        CREATE TABLE orders (id int PRIMARY KEY, status status, diet diet)";
    let policy = "table.orders = { keep = ['id', 'status'], tokenize = ['diet'] }";
    let mut followed = Followed::start(&find_system_programs(), script, policy).await;
    let change =
        "ALTER TYPE status ADD VALUE 'paid'; COMMIT; INSERT INTO orders VALUES (1, 'paid')";
    assert_eq!(count_rows_until_end(&mut followed, change).await, None);
    let change = "ALTER TYPE diet ADD VALUE 'halal'; COMMIT; UPDATE orders SET diet = 'halal'";
    assert_eq!(count_rows_until_end(&mut followed, change).await, Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_materialized_view_beside_a_new_table_and_partition_needs_no_reload() {
    let script = "SET ROLE app; CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id)";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    let query = "SELECT system_identifier FROM pg_control_system()";
    let identifier = followed.fixture.start_shadow_on(&followed.snapshot).await.query(query).await;
    let change = "SET ROLE app; CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (9);
        CREATE TABLE fees (id int PRIMARY KEY); INSERT INTO fees VALUES (1);
        CREATE MATERIALIZED VIEW totals AS SELECT sum(id) FROM fees";
    assert_eq!(count_rows_until_end(&mut followed, change).await, None);
    reload_follower(&mut followed).await;
    let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
    assert_eq!(
        (shadow.query(query).await, &*shadow.query("TABLE totals").await),
        (identifier, "1")
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_definition_ends_the_log_at_once_and_needs_no_reload() {
    let function = "CREATE OR REPLACE FUNCTION get_fee() RETURNS int RETURN";
    let script = format!(
        "SET ROLE app; CREATE TABLE orders (id int PRIMARY KEY); {function} 1;
         CREATE VIEW fees AS SELECT get_fee() AS fee; CREATE VIEW totals AS TABLE fees"
    );
    let mut followed = Followed::start(&find_system_programs(), &script, KEEP_ALL_POLICY).await;
    let query = "SELECT fee, system_identifier FROM totals, pg_control_system()";
    let first_row = followed.fixture.start_shadow_on(&followed.snapshot).await.query(query).await;
    assert_eq!(count_rows_until_end(&mut followed, &format!("{function} 1")).await, None);
    let view = "CREATE OR REPLACE VIEW fees AS SELECT get_fee() + 1 AS fee";
    for (change, fee) in [(&*format!("{function} 2"), "2|"), (view, "3|")] {
        assert_eq!(count_rows_until_end(&mut followed, change).await, Some(0), "{change}");
        reload_follower(&mut followed).await;
        let row = followed.fixture.start_shadow_on(&followed.snapshot).await.query(query).await;
        assert_eq!(row, first_row.replace("1|", fee));
    }
    assert_eq!(
        count_rows_until_end(&mut followed, "ALTER TABLE orders SET UNLOGGED").await,
        Some(0)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_constraint_that_a_column_without_a_rule_violates_is_not_enforced() {
    let script = "SET ROLE app; CREATE TABLE accounts (id int PRIMARY KEY); INSERT INTO accounts VALUES (7001)";
    let mut followed =
        Followed::start(&find_system_programs(), script, "table.accounts.keep = ['id']").await;
    for change in [
        "SET ROLE app; ALTER TABLE accounts ADD tier text DEFAULT 'basic' CHECK (tier IN ('basic', 'gold')),
             ADD visits int DEFAULT 12 CHECK (visits >= 0);
         CREATE TABLE wallets (id int PRIMARY KEY, account_id int REFERENCES accounts,
             status text CHECK (status IN ('open')));
         INSERT INTO wallets VALUES (1, 7001)",
        "UPDATE wallets SET status = 'open'",
    ] {
        assert_eq!(count_rows_until_end(&mut followed, change).await, None, "{change}");
        reload_follower(&mut followed).await;
    }
    let query = "SELECT conname FROM pg_constraint WHERE pg_get_constraintdef(oid) = 'CHECK (true)' ORDER BY 1";
    for snapshot in
        [followed.snapshot.clone(), followed.fixture.builder.create_snapshot().await.unwrap()]
    {
        let names = followed.fixture.start_shadow_on(&snapshot).await.query(query).await;
        assert_eq!(names, "accounts_tier_check\nwallets_account_id_fkey\nwallets_status_check");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the generation has the first table's row")]
async fn a_table_that_one_transaction_creates_twice_has_the_second_ones_rows() {
    let mut followed = start_followed().await;
    let create = "SET ROLE app; CREATE TABLE fees (id int PRIMARY KEY);";
    followed
        .commit(&format!("{create} INSERT INTO fees VALUES (1); DROP TABLE fees; {create}"))
        .await;
    let snapshot = followed.generator.create_snapshot().await.unwrap();
    let rows = followed.fixture.start_shadow_on(&snapshot).await.query("TABLE fees").await;
    assert_eq!(rows, "", "the generation has the first table's row");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stopped_follower_knows_that_another_has_consumed_its_slot() {
    let Followed { fixture, generator, production, .. } = start_followed().await;
    generator.stop().await.unwrap();
    check_takeover(&fixture, &production).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_follower_knows_that_another_has_consumed_its_slot() {
    let mut followed = start_followed().await;
    let query = "SELECT confirmed_flush_lsn FROM pg_replication_slots";
    let first_position = query_text(&followed.production, query).await;
    while query_text(&followed.production, query).await == first_position {
        followed.commit("UPDATE orders SET total = total + 1").await;
    }
    let Followed { fixture, generator, production, .. } = followed;
    drop(generator);
    check_takeover(&fixture, &production).await;
}

/// Checks that the slot counts as that of the follower of `fixture`, which has ended, until another consumes it.
async fn check_takeover(fixture: &Fixture, production: &tokio_postgres::Client) {
    let (config, store) = (&fixture.builder.config, &fixture.builder.store);
    production.batch_execute("INSERT INTO customers VALUES (2)").await.unwrap();
    assert!(!is_slot_taken_over(config, store).await.unwrap());
    let advance = "SELECT pg_replication_slot_advance('shadowtee', pg_current_wal_flush_lsn())";
    wait_until_ok(async || {
        production
            .batch_execute("INSERT INTO customers SELECT max(id) + 1 FROM customers")
            .await
            .unwrap();
        production.batch_execute(advance).await.map_err(|error| error.to_string())?;
        is_slot_taken_over(config, store)
            .await
            .unwrap()
            .then_some(())
            .ok_or("not taken over".into())
    })
    .await;
}
