//! The follower notices what the WAL does not describe, and is loaded again.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use shadowtee_snapshot::Generator;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use crate::change_log::Followed;
use crate::fixture::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_value_is_never_masked_as_another_type_than_it_was_written_with() {
    let script = "SET ROLE app; CREATE TABLE addresses (id int PRIMARY KEY, number text)";
    let Followed { fixture, generator, .. } =
        Followed::start(&find_system_programs(), script, "table.addresses.keep = ['id']").await;
    generator.stop().await.unwrap();
    fixture.production.execute("INSERT INTO addresses VALUES (1, '14 Quixote Street')").await;
    fixture.production.execute("ALTER TABLE addresses ALTER number TYPE bool USING true").await;
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    generator.create_snapshot().await.unwrap();
    generator.stop().await.unwrap();
    assert_eq!(find_files_containing(fixture.directory.path(), "Quixote").len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_generation_has_the_values_of_a_bulk_reload_and_of_a_recreated_column() {
    let script = "SET ROLE app; CREATE TABLE prices (id int PRIMARY KEY, amount int)";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    let load = "INSERT INTO prices VALUES (1, 7), (2, 7)";
    for change in [
        format!(
            "TRUNCATE prices; ALTER TABLE prices SET UNLOGGED; {load}; ALTER TABLE prices SET LOGGED"
        ),
        format!(
            "TRUNCATE prices; {load}; ALTER TABLE prices ALTER amount TYPE int USING amount * 2"
        ),
        format!("TRUNCATE prices; {load}; ALTER TABLE prices ALTER id TYPE int USING id + 10"),
        "ALTER TABLE prices DROP amount, ADD amount int".into(),
    ] {
        followed.production.batch_execute(&change).await.unwrap();
        let snapshot = followed.generator.create_snapshot().await.unwrap();
        let (shadow, query) =
            (followed.fixture.start_shadow_on(&snapshot).await, "TABLE prices ORDER BY id");
        assert_eq!(
            shadow.query(query).await,
            query_text(&followed.production, query).await,
            "{change}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failed_load_stays_due() {
    let mut fixture = Fixture::create("CREATE TABLE items (id int PRIMARY KEY)", "").await;
    fixture.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    let is_failing = Arc::new(AtomicBool::new(true));
    let shared = is_failing.clone();
    fixture.builder.clock = Arc::new(move || {
        let is_failing = shared.load(Ordering::Relaxed);
        let result =
            if is_failing { Err("no leader".into()) } else { Ok(SystemTime::now().into()) };
        Box::pin(std::future::ready(result))
    });
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    generator.create_snapshot().await.unwrap_err();
    assert!(generator.has_diverged());
    is_failing.store(false, Ordering::Relaxed);
    generator.create_snapshot().await.unwrap();
    assert!(!generator.has_diverged());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resumed_follower_is_superseded_by_a_later_copy() {
    let Followed { fixture, generator, snapshot, .. } = Followed::start_on_items().await;
    generator.stop().await.unwrap();
    let copy = fixture.builder.create_snapshot().await.unwrap();
    let generator = Generator::start(fixture.builder.clone()).await.unwrap();
    let results =
        [snapshot, copy].map(|it| generator.is_superseded_by(it.to_generation(None).timestamp));
    assert_eq!(results, [false, true]);
}

/// Commits `script`, and returns the rows that the log gets before it ends, or `None` if it continues.
pub async fn count_rows_until_end(followed: &mut Followed, script: &str) -> Option<usize> {
    let store = &followed.fixture.builder.store;
    let mut reader = store.open_change_log_reader(&followed.snapshot.to_generation(None)).unwrap();
    followed.read_through_now().await.unwrap();
    reader.read_batch().await.unwrap();
    followed.production.batch_execute(script).await.unwrap();
    let has_ended = followed.read_through_now().await.is_none();
    let transactions = reader.read_batch().await.unwrap().transactions;
    has_ended.then(|| transactions.iter().map(|transaction| transaction.changes.len()).sum())
}

pub async fn reload_follower(followed: &mut Followed) {
    followed.snapshot = followed.generator.create_snapshot().await.unwrap();
    let generation = followed.snapshot.to_generation(None);
    followed.reader = followed.fixture.builder.store.open_change_log_reader(&generation).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_type_that_changes_under_its_name_ends_the_log_before_a_value_is_stored() {
    let script = "SET ROLE app; CREATE TYPE house AS (town text, number int, lease interval);
        CREATE DOMAIN houses AS house[]; CREATE DOMAIN code AS uuid;
        CREATE TABLE addresses (id int PRIMARY KEY, houses houses, code code)";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    let insert =
        "INSERT INTO addresses VALUES (1, ARRAY[('Leith', 1, '1 day')::house], gen_random_uuid());
        ALTER TABLE addresses ALTER code DROP DEFAULT";
    assert_eq!(count_rows_until_end(&mut followed, insert).await, None);
    for migration in [
        "ALTER TYPE house DROP ATTRIBUTE lease, ADD ATTRIBUTE lease text;
         INSERT INTO addresses VALUES (2, ARRAY[('Leith', 1, '1985 days')::house])",
        "DROP DOMAIN code CASCADE; CREATE DOMAIN code AS text; ALTER TABLE addresses ADD code code;
         INSERT INTO addresses VALUES (3, NULL, gen_random_uuid())",
    ] {
        assert_eq!(count_rows_until_end(&mut followed, migration).await, Some(0));
        reload_follower(&mut followed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_type_that_changes_while_the_node_is_stopped_masks_no_earlier_value() {
    let script = "SET ROLE app; CREATE TYPE house AS (town text, number text);
        CREATE TABLE addresses (id int PRIMARY KEY, house house)";
    let Followed { fixture, generator, .. } =
        Followed::start(&find_system_programs(), script, "table.addresses.keep = ['id']").await;
    generator.stop().await.unwrap();
    fixture.production.execute("INSERT INTO addresses VALUES (1, ('Leith', 'Quixote'))").await;
    let migration = "ALTER TYPE house DROP ATTRIBUTE number, ADD ATTRIBUTE number interval";
    fixture.production.execute(migration).await;
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    generator.create_snapshot().await.unwrap();
    assert_eq!(find_files_containing(fixture.directory.path(), "Quixote").len(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_ends_when_a_table_gains_or_loses_rows_that_it_cannot_have() {
    let script = "SET ROLE app; CREATE TABLE events (id int PRIMARY KEY) PARTITION BY RANGE (id);
        CREATE TABLE first PARTITION OF events FOR VALUES FROM (0) TO (10);
        CREATE TABLE large PARTITION OF events FOR VALUES FROM (100) TO (MAXVALUE);
        INSERT INTO large SELECT generate_series(100, 100100);
        CREATE TABLE third (id int PRIMARY KEY); INSERT INTO third VALUES (20)";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    assert_eq!(count_rows_until_end(&mut followed, "INSERT INTO events VALUES (1)").await, None);
    for change in [
        "ALTER TABLE events ATTACH PARTITION third FOR VALUES FROM (20) TO (30)",
        "DROP TABLE large",
    ] {
        assert_eq!(count_rows_until_end(&mut followed, change).await, Some(0), "{change}");
        reload_follower(&mut followed).await;
    }
}

const KEYLESS_SCHEMA: &str = "SET ROLE app; CREATE TABLE notes (id int, content text);
    CREATE TABLE counts (id int); INSERT INTO notes VALUES (1); INSERT INTO counts VALUES (1);
    ALTER TABLE notes REPLICA IDENTITY FULL; ALTER TABLE counts REPLICA IDENTITY FULL";

fn format_reload(table: &str) -> String {
    format!("TRUNCATE {table}; INSERT INTO {table} VALUES (1);")
}

fn format_rewrite(table: &str) -> String {
    format!("ALTER TABLE {table} SET UNLOGGED; ALTER TABLE {table} SET LOGGED;")
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rows_of_a_rewrite_are_not_logged_again_for_a_table_without_a_key() {
    let programs = find_system_programs();
    let mut followed = Followed::start(&programs, KEYLESS_SCHEMA, KEEP_ALL_POLICY).await;
    for (table, rewrite) in [
        ("counts", format_rewrite("counts")),
        ("counts", "ALTER TABLE counts ALTER id TYPE int USING id + 1".into()),
        ("notes", format_reload("notes") + &format_rewrite("notes")),
    ] {
        let reload = format!("INSERT INTO {table} VALUES (2); {}", format_reload(table));
        assert_eq!(count_rows_until_end(&mut followed, &reload).await, None);
        assert_eq!(count_rows_until_end(&mut followed, &rewrite).await, Some(0), "{rewrite}");
        reload_follower(&mut followed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_is_noticed_in_the_transaction_that_reloads_a_table_of_fixed_width() {
    let programs = find_system_programs();
    let mut followed = Followed::start(&programs, KEYLESS_SCHEMA, KEEP_ALL_POLICY).await;
    let script = format_reload("counts") + &format_rewrite("counts");
    let row_count = count_rows_until_end(&mut followed, &script).await;
    assert_eq!(row_count, Some(0), "the log has the rows twice");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rewrite_is_noticed_after_a_later_truncation_of_a_table_of_fixed_width() {
    let programs = find_system_programs();
    let mut followed = Followed::start(&programs, KEYLESS_SCHEMA, KEEP_ALL_POLICY).await;
    let append = "BEGIN; TRUNCATE counts; COMMIT; INSERT INTO counts VALUES (1)";
    assert_eq!(count_rows_until_end(&mut followed, append).await, None);
    let script = format!("BEGIN; {} COMMIT; TRUNCATE counts", format_rewrite("counts"));
    assert_eq!(count_rows_until_end(&mut followed, &script).await, Some(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_production_keeps_refusing_diverges() {
    let mut followed = Followed::start_on_items().await;
    let script = "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots";
    followed.fixture.production.execute("ALTER ROLE reader NOREPLICATION").await;
    assert_eq!(count_rows_until_end(&mut followed, script).await, Some(0));
    assert!(followed.generator.has_diverged());
    followed.generator.create_snapshot().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_stores_changes_only_while_the_cluster_confirms_its_policy() {
    let Followed { mut fixture, generator, snapshot, reader, production } =
        Followed::start_on_items().await;
    generator.stop().await.unwrap();
    let (sender, fingerprint) = watch::channel(Some(fixture.builder.masker.fingerprint()));
    fixture.builder.fingerprint_reader =
        Arc::new(move || Box::pin(std::future::ready(*fingerprint.borrow())));
    let generator = Generator::start(fixture.builder.clone()).await.unwrap();
    let mut followed = Followed { fixture, generator, snapshot, reader, production };
    assert_eq!(followed.commit("INSERT INTO items VALUES (1)").await.len(), 1);

    let active_fingerprint = sender.send_replace(None);
    wait_until_ok(async || {
        followed.generator.follow_during(tokio::task::yield_now()).await;
        let query = "SELECT FROM pg_replication_slots WHERE active";
        let rows = followed.production.query(query, &[]).await.unwrap();
        rows.is_empty().then_some(()).ok_or("still following".into())
    })
    .await;
    followed.production.batch_execute("INSERT INTO items VALUES (2)").await.unwrap();
    followed.generator.follow_during(tokio::task::yield_now()).await;
    assert_eq!(followed.reader.read_batch().await.unwrap().transactions.len(), 0);
    sender.send_replace(active_fingerprint);
    assert_eq!(followed.read_through_now().await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_continues_after_a_crash_of_production_and_ends_after_a_restore() {
    let mut followed = Followed::start_on_items().await;
    followed.commit("INSERT INTO items VALUES (1)").await;
    followed.fixture.production.restart(Signal::QUIT, |_| {}).await;
    followed.production = followed.fixture.production.connect().await;
    assert_eq!(followed.commit("INSERT INTO items VALUES (2)").await.len(), 1);

    // The restored WAL ends before the follower's position, and then after it.
    for script in ["", "INSERT INTO items SELECT generate_series(100, 50000)"] {
        let backup = |path: &Path| {
            let mut command = std::process::Command::new("cp");
            shadowtee_testing::run_expecting(
                0,
                command.arg("-a").args([path, &path.with_extension("old")]),
            );
        };
        followed.fixture.production.restart(Signal::QUIT, backup).await;
        followed.production = followed.fixture.production.connect().await;
        followed.commit("INSERT INTO items VALUES (3); DELETE FROM items WHERE id < 3").await;
        let restore = |path: &Path| {
            std::fs::remove_dir_all(path).unwrap();
            std::fs::rename(path.with_extension("old"), path).unwrap();
        };
        followed.fixture.production.restart(Signal::QUIT, restore).await;
        followed.production = followed.fixture.production.connect().await;
        followed.production.batch_execute(script).await.unwrap();
        assert_eq!(followed.read_through_now().await, None, "{script}");
        reload_follower(&mut followed).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_that_is_cancelled_at_any_point_keeps_the_follower() {
    let Followed { fixture, generator, .. } = Followed::start_on_items().await;
    generator.stop().await.unwrap();
    let state_path = fixture.builder.store.get_follower_directory().join("state.json");
    for is_early in [true, false] {
        let stop = CancellationToken::new();
        let cancel = async {
            while !is_early && state_path.exists() {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            stop.cancel();
        };
        let start = Generator::start_unless_cancelled(fixture.builder.clone(), &stop);
        if let (Ok(generator), ()) = tokio::join!(start, cancel) {
            generator.stop().await.unwrap();
        }
    }
    assert!(!Generator::start(fixture.builder.clone()).await.unwrap().has_diverged());
}

/// Restarts production with `max_wal_senders = sender_count`.
async fn set_sender_count(followed: &mut Followed, sender_count: u32) {
    followed
        .fixture
        .production
        .execute(&format!("ALTER SYSTEM SET max_wal_senders = {sender_count}"))
        .await;
    followed.fixture.production.restart(Signal::QUIT, |_| {}).await;
    followed.production = followed.fixture.production.connect().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_continues_after_production_has_had_no_wal_sender_to_spare() {
    let mut followed = Followed::start_on_items().await;
    set_sender_count(&mut followed, 0).await;
    followed.generator.stop().await.unwrap();
    followed.generator = Generator::start(followed.fixture.builder.clone()).await.unwrap();
    followed.production.batch_execute("INSERT INTO items VALUES (1)").await.unwrap();
    while followed.generator.describe_stall().is_none() {
        followed.generator.follow_during(tokio::time::sleep(Duration::from_secs(1))).await;
        assert!(!followed.generator.has_diverged());
    }
    followed.generator.follow_during(tokio::time::sleep(Duration::from_secs(2))).await;
    set_sender_count(&mut followed, 10).await;
    assert_eq!(followed.read_through_now().await.expect("the log has ended").len(), 1);
    assert_eq!(followed.generator.describe_stall(), None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_that_is_refused_for_its_configuration_keeps_the_follower() {
    let mut followed = Followed::start_on_items().await;
    followed.generator.stop().await.unwrap();
    let mut builder = followed.fixture.builder.clone();
    builder.config.snapshot.empty_tables = vec!["misspelled".into()];
    assert_contains(
        &Generator::start(builder).await.err().unwrap().to_string(),
        "matches no table",
    );
    followed.generator = Generator::start(followed.fixture.builder.clone()).await.unwrap();
    assert_eq!(followed.commit("INSERT INTO items VALUES (1)").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn repeats_new_checks_and_changed_grants() {
    let script = "CREATE ROLE analyst; SET ROLE app;
        CREATE TABLE accounts (id int PRIMARY KEY, fee int CHECK (fee < 90)) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF accounts FOR VALUES FROM (0) TO (9);
        INSERT INTO accounts VALUES (1, 1); GRANT SELECT, DELETE ON accounts TO analyst";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    let change =
        "ALTER TABLE accounts ADD CONSTRAINT a_fee CHECK (fee > 0), ADD tip int CHECK (tip > 0);
        ALTER TABLE early ADD CHECK (id > 0);
        REVOKE DELETE ON accounts FROM analyst; GRANT INSERT ON accounts TO analyst;
        UPDATE accounts SET tip = 2";
    assert_eq!(count_rows_until_end(&mut followed, change).await, None);
    let snapshot = followed.generator.create_snapshot().await.unwrap();
    let shadow = followed.fixture.start_shadow_on(&snapshot).await;
    for query in [
        "SELECT relacl FROM pg_class WHERE relname = 'accounts'",
        "SELECT conrelid::regclass::text, conname, pg_get_constraintdef(oid) FROM pg_constraint \
         WHERE oid >= 16384 ORDER BY 1, 2",
    ] {
        assert_eq!(shadow.query(query).await, query_text(&followed.production, query).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_generation_has_no_value_of_an_unseen_column_under_a_later_ones_name() {
    let script = "SET ROLE app; CREATE TABLE accounts (id int PRIMARY KEY, removed int);
        ALTER TABLE accounts DROP removed; INSERT INTO accounts VALUES (1)";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    let backfill = "ALTER TABLE accounts ADD fee int; UPDATE accounts SET fee = 1;
        ALTER TABLE accounts ALTER fee SET DEFAULT 2";
    assert_eq!(count_rows_until_end(&mut followed, backfill).await, None);
    let redo = "ALTER TABLE accounts ADD discount int; UPDATE accounts SET discount = 30;
        ALTER TABLE accounts DROP discount; ALTER TABLE accounts ADD discount int DEFAULT 0";
    // No generation has the column, so the log is right for all of them.
    assert_eq!(count_rows_until_end(&mut followed, redo).await, None);
    reload_follower(&mut followed).await;
    let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
    assert_eq!(shadow.query("TABLE accounts").await, "1|1|0");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_ends_without_a_schema_check_when_two_tables_swap_their_names() {
    let script = "SET ROLE app; CREATE TABLE prices (id int PRIMARY KEY);
        CREATE TABLE new_prices (id int PRIMARY KEY); INSERT INTO new_prices VALUES (1)";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    let swap = "ALTER TABLE prices RENAME TO swapped; ALTER TABLE new_prices RENAME TO prices;
        ALTER TABLE swapped RENAME TO new_prices";
    followed.read_through_now().await.unwrap();
    followed.production.batch_execute(swap).await.unwrap();
    assert_eq!(followed.read_through_now().await, None);
}
