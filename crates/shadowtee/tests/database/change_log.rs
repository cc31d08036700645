//! An overlay that applies the change log has production's masked rows of any moment.

use std::time::{Duration, SystemTime};

use shadowtee_capture::{RowChange, Timestamp};
use shadowtee_database::{ChangeLogReader, LoggedTransaction, Programs, Snapshot};
use shadowtee_snapshot::Generator;
use tokio_postgres::Client;
use tokio_util::sync::CancellationToken;

use crate::fixture::*;
use crate::row_writer::{CHANGES, SCHEMA, dump_tables, read_rows};

const ITEMS_SCHEMA: &str = "SET ROLE app;
    CREATE TABLE items (id int PRIMARY KEY, price int, note text);
    CREATE TABLE history (id serial PRIMARY KEY, source text);
    CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO history (source) VALUES (TG_NAME); RETURN NULL; END';
    CREATE TRIGGER original AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION record()";
/// These are masked even in a column that is kept.
const REMOVE_MASKED_VALUES: &str = r#"UPDATE customers SET email = NULL, profile = NULL;
    UPDATE "Billing Dept"."Line ""Items""" SET "E-mail" = 'a' || amount"#;
const MAKE_FOLLOWABLE: &str = "DO $$ DECLARE name regclass; BEGIN
    FOR name IN SELECT oid FROM pg_class WHERE relkind = 'r' AND oid >= 16384 LOOP
        EXECUTE format('ALTER TABLE %s SET LOGGED', name);
        IF NOT EXISTS (SELECT FROM pg_index WHERE indrelid = name AND indisprimary) THEN
            EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', name);
        END IF;
    END LOOP; END $$";

/// A follower with its first generation. No method is configured.
pub struct Followed {
    pub fixture: Fixture,
    pub generator: Generator,
    pub snapshot: Snapshot,
    pub reader: ChangeLogReader,
    pub production: Client,
}

fn get_time() -> Timestamp {
    SystemTime::now().into()
}

impl Followed {
    pub async fn start(programs: &Programs, script: &str, policy: &str) -> Self {
        let fixture = Fixture::create_with_programs(programs, script, policy).await;
        fixture.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
        let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
        let snapshot = generator.create_snapshot().await.unwrap();
        let reader = fixture.builder.store.open_change_log_reader(&snapshot.to_generation(None));
        let production = fixture.production.connect().await;
        Self { fixture, generator, snapshot, reader: reader.unwrap(), production }
    }

    pub async fn start_on_items() -> Self {
        Self::start(&find_system_programs(), ITEMS_SCHEMA, KEEP_ALL_POLICY).await
    }

    /// Reads until the log is complete through the present. Returns `None` if it ends first.
    pub async fn read_through_now(&mut self) -> Option<Vec<LoggedTransaction>> {
        let (now, mut transactions) = (get_time(), Vec::new());
        let read = async {
            loop {
                let batch = self.reader.read_batch().await.unwrap();
                transactions.extend(batch.transactions);
                if batch.complete_through >= now || batch.has_ended {
                    return (batch.complete_through >= now).then_some(transactions);
                }
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::pin!(read);
        let follow = async {
            loop {
                let step = tokio::time::timeout(Duration::from_millis(200), &mut read);
                if let Ok(result) = self.generator.follow_during(step).await {
                    return result;
                }
            }
        };
        tokio::time::timeout(Duration::from_secs(120), follow).await.expect("the log stalled")
    }

    pub async fn commit(&mut self, script: &str) -> Vec<LoggedTransaction> {
        self.production.batch_execute(script).await.unwrap();
        self.read_through_now().await.expect("the log has ended")
    }
}

/// Returns `rows` without the values that `transactions` omit, and without what is not stored of a column.
fn omit_unchanged(mut rows: Vec<RowChange>, transactions: &[LoggedTransaction]) -> Vec<RowChange> {
    for (row, change) in rows.iter_mut().zip(transactions.iter().flat_map(|it| &it.changes)) {
        let table = std::sync::Arc::make_mut(&mut row.table);
        table.partition_name = None;
        table.columns.iter_mut().for_each(|column| {
            (column.default_value, column.referenced_table, column.is_sequence_value) =
                Default::default()
        });
        for index in change.unchanged_columns.iter().map(|&index| usize::from(index)) {
            (row.old_values[index], row.new_values[index]) = (None, None);
        }
    }
    rows
}

async fn check_spelling(programs: &Programs) {
    // Production's sequences continue, so that both sides write the same rows.
    let script = format!("{SCHEMA} RESET ROLE; {MAKE_FOLLOWABLE}; {REMOVE_MASKED_VALUES}");
    let mut followed = Followed::start(
        programs,
        &script,
        "table.'*'.keep = ['*', 'email', 'E-mail', 'token', 'host', 'profile.aa']",
    )
    .await;
    let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
    shadow.query("SELECT setval('orders_id_seq', 3), setval('customers_id_seq', 2)").await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let mut unchanged_count = 0;
    for change in CHANGES.iter().chain(&["TRUNCATE events, seats"]) {
        let transactions = followed.commit(change).await;
        let admin = shadow.database.get_first_database().connect_as_admin().await.unwrap();
        admin.batch_execute(&format!("SET search_path = public; {change}")).await.unwrap();
        let changes = transactions.iter().flat_map(|transaction| &transaction.changes);
        unchanged_count +=
            changes.clone().map(|change| change.unchanged_columns.len()).sum::<usize>();
        let logged_rows: Vec<_> = changes.map(|change| change.row.clone()).collect();
        assert_eq!(logged_rows, omit_unchanged(read_rows(&mut stream).await, &transactions));
    }
    assert!(unchanged_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_logged_row_equals_the_same_write_of_a_service_on_the_system_release() {
    check_spelling(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_logged_row_equals_the_same_write_of_a_service_on_the_newest_release() {
    check_spelling(&find_newest_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_overlay_that_applies_the_log_equals_a_masked_copy() {
    let policy = "table.'*'.keep = ['id', 'customer_id', 'favorite_order_id', 'day', 'number', 'period', 'bits']";
    let script = format!("{SCHEMA} RESET ROLE; {MAKE_FOLLOWABLE}");
    let mut followed = Followed::start(&find_system_programs(), &script, policy).await;
    let mut transactions = Vec::new();
    for (index, change) in CHANGES.iter().enumerate() {
        followed.production.batch_execute(change).await.unwrap();
        // The log continues across a new generation, a broken connection and a restart.
        match index {
            2 => drop(followed.generator.create_snapshot().await.unwrap()),
            4 => transactions.extend(
                followed
                    .commit("SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots")
                    .await,
            ),
            6 => {
                followed.generator.stop().await.unwrap();
                followed.generator =
                    Generator::start(followed.fixture.builder.clone()).await.unwrap();
            }
            _ => {}
        }
    }
    transactions
        .extend(followed.commit("UPDATE customers SET profile = '{\"z\": \"Zebediah\", \"aa\": 1.50}'; TRUNCATE bookings; INSERT INTO bookings VALUES (2)").await);
    let Followed { fixture, generator, snapshot, .. } = followed;
    let (shadow, copy) = tokio::join!(fixture.start_shadow_on(&snapshot), fixture.start_shadow());
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let mut writer = shadow.database.get_first_database().open_row_writer().await.unwrap();
    let (last, others) = transactions.split_last().unwrap();
    writer.apply_logged(others).await.unwrap();
    writer.apply_logged(std::slice::from_ref(last)).await.unwrap();
    assert_eq!(dump_tables(&shadow).await, dump_tables(&copy).await);
    assert_eq!(read_rows(&mut stream).await, []);
    assert!(fixture.open_image(&snapshot).await.change_log().is_some());
    generator.stop().await.unwrap();
    for value in ["Zebediah", "ZEBEDIAH", "Quixote"] {
        assert_eq!(find_files_containing(fixture.directory.path(), value).len(), 0);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_watermark_covers_every_visible_commit_and_passes_an_open_transaction() {
    let mut followed = Followed::start_on_items().await;
    let wal_query =
        "SELECT pg_current_xact_id_if_assigned(), pg_snapshot_xmax(pg_current_snapshot())";
    let before = query_text(&followed.production, wal_query).await;
    assert_eq!(followed.read_through_now().await.unwrap(), []);
    assert_eq!(query_text(&followed.production, wal_query).await, before);

    // Its WAL is flushed up to a page boundary, which is inside a record.
    let open_session = followed.fixture.production.connect().await;
    let insert =
        "BEGIN; INSERT INTO items SELECT -n, 0, repeat('x', 999) FROM generate_series(1, 99) n";
    open_session.batch_execute(insert).await.unwrap();
    assert_eq!(followed.read_through_now().await.unwrap(), []);
    for (id, mode) in (1..).zip(["on", "off", "off", "on"]) {
        let started_at = get_time();
        let script = format!("SET synchronous_commit = {mode}; INSERT INTO items VALUES ({id})");
        followed.production.batch_execute(&script).await.unwrap();
        let ended_at = get_time();
        let [transaction] = &followed.read_through_now().await.unwrap()[..] else { panic!("{id}") };
        let LoggedTransaction { timestamp, time_error, .. } = *transaction;
        assert!((started_at - time_error..ended_at + time_error).contains(&timestamp));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_transaction_is_logged_in_parts() {
    let mut followed = Followed::start_on_items().await;
    let count_items = |part: &LoggedTransaction| {
        part.changes.iter().filter(|change| change.row.table.name == "items").count()
    };
    // Production's WAL has only the keys of the rows that the last two replace.
    for statement in [
        "INSERT INTO items SELECT n, 0, repeat('x', 1 << 18) FROM generate_series(1, 280) n",
        "UPDATE items SET note = NULL WHERE id <= 140",
        "DELETE FROM items WHERE id > 140",
    ] {
        let row_count = followed.production.execute(statement, &[]).await.unwrap() as usize;
        let parts = followed.read_through_now().await.unwrap();
        // A record ends once it has 32 MiB, which are 128 rows. The follower passes on at most 64 at a time.
        assert!(parts.iter().all(|part| count_items(part) < 128 + 64), "{statement}");
        assert!(parts.iter().rev().skip(1).all(|part| count_items(part) >= 128), "{statement}");
        assert!(parts.iter().all(|part| part.timestamp == parts[0].timestamp));
        assert_eq!(parts.iter().map(count_items).sum::<usize>(), row_count);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_schema_change_or_a_crash_ends_the_log() {
    let mut followed = Followed::start_on_items().await;
    let script = "ALTER TABLE items RENAME note TO remark; INSERT INTO items VALUES (1)";
    followed.production.batch_execute(script).await.unwrap();
    assert_eq!(followed.read_through_now().await, None);

    let snapshot = followed.generator.create_snapshot().await.unwrap();
    let store = &followed.fixture.builder.store;
    let mut reader = store.open_change_log_reader(&snapshot.to_generation(None)).unwrap();
    assert!(!reader.read_batch().await.unwrap().has_ended);
    drop(followed.generator);
    wait_until_ok(async || {
        reader.read_batch().await.unwrap().has_ended.then_some(()).ok_or("it is open".into())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_triggers_of_a_migration_fire_and_only_for_applied_rows() {
    let mut followed = Followed::start_on_items().await;
    let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
    let migration = r#"ALTER TABLE items ADD cents int, ADD stock int DEFAULT 5, ADD CHECK (price < 100);
        CREATE FUNCTION convert() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN NEW.cents = 100 * NEW.price; RETURN NEW; END';
        CREATE TRIGGER "a FOR EACH ROW " BEFORE INSERT OR UPDATE ON items FOR EACH ROW
            WHEN (NEW.price > 0 OR NEW.price < 0) EXECUTE FUNCTION convert();
        CREATE TRIGGER added AFTER UPDATE ON items FOR EACH ROW EXECUTE FUNCTION record();
        DROP TRIGGER original ON items;
        CREATE TRIGGER original AFTER INSERT ON items FOR EACH ROW EXECUTE FUNCTION record()"#;
    shadow.query(migration).await;
    let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let mut writer = shadow.database.get_first_database().open_row_writer().await.unwrap();
    let script = "INSERT INTO items VALUES (1, 2), (2, 0); UPDATE items SET price = 3 WHERE id = 1";
    writer.apply_logged(&followed.commit(script).await).await.unwrap();
    let query = "TABLE items ORDER BY id; SELECT source FROM history ORDER BY id";
    let expected = "1|3|NULL|300|5\n2|0|NULL|NULL|5\noriginal\noriginal\nadded";
    assert_eq!(shadow.query(query).await, expected);

    shadow.query("UPDATE items SET price = 4").await;
    let rows = read_rows(&mut stream).await;
    assert_eq!(rows.len(), 4);
    writer.undo_rows(&rows).await.unwrap();
    assert_eq!(shadow.query(query).await, expected);

    let error = writer
        .apply_logged(&followed.commit("UPDATE items SET price = 200 * (id - 1)").await)
        .await;
    assert_contains(&error.unwrap_err().to_string(), "violates check constraint");
    assert_eq!(shadow.query(query).await, expected);
    shadow.query("ALTER TABLE items DROP note").await;
    let error = writer.apply_logged(&followed.commit("INSERT INTO items VALUES (3)").await).await;
    assert_contains(&error.unwrap_err().to_string(), "note");
}

async fn check_cut_under_load(programs: &Programs) {
    let mut followed = Followed::start(programs, ITEMS_SCHEMA, KEEP_ALL_POLICY).await;
    let (stop, writer) = (CancellationToken::new(), followed.fixture.production.connect().await);
    let write = async {
        for id in (1..).take_while(|_| !stop.is_cancelled()) {
            let script = format!(
                "INSERT INTO items VALUES ({id}, 0); UPDATE items SET price = price + 1 WHERE id = 1"
            );
            writer.batch_execute(&format!("{script}; SELECT pg_sleep(0.001)")).await.unwrap();
        }
    };
    let cut = async {
        let _stop_guard = stop.drop_guard_ref();
        followed.generator.create_snapshot().await.unwrap()
    };
    let read_sender =
        async || query_text(&followed.production, "SELECT pid FROM pg_stat_replication").await;
    let sender = read_sender().await;
    let second = tokio::join!(write, cut).1;
    // The follower has not even disconnected.
    assert_eq!(read_sender().await, sender);

    // Each generation and the log after it have every transaction once.
    let first_transactions = followed.read_through_now().await.unwrap();
    let store = &followed.fixture.builder.store;
    followed.reader = store.open_change_log_reader(&second.to_generation(None)).unwrap();
    let second_transactions = followed.read_through_now().await.unwrap();
    assert!((1..first_transactions.len()).contains(&second_transactions.len()));
    let query = "SELECT count(*), sum(price), (SELECT count(*) FROM history) FROM items";
    for (snapshot, transactions) in
        [(&followed.snapshot, first_transactions), (&second, second_transactions)]
    {
        let shadow = followed.fixture.start_shadow_on(snapshot).await;
        shadow.apply_logged(&transactions).await;
        assert_eq!(shadow.query(query).await, query_text(&followed.production, query).await);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_generation_is_cut_while_the_log_continues_on_the_system_release() {
    check_cut_under_load(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_generation_is_cut_while_the_log_continues_on_the_newest_release() {
    check_cut_under_load(&find_newest_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_watermark_of_a_lagging_standby_does_not_pass_the_primarys_commits() {
    let mut fixture =
        Fixture::create_with_programs(&find_newest_programs(), ITEMS_SCHEMA, KEEP_ALL_POLICY).await;
    fixture.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    let (standby, production) =
        (fixture.production.start_standby().await, fixture.production.connect().await);
    fixture.builder.config.primary_url = Some(fixture.production.format_url("reader"));
    fixture.builder.config.source_url = Some(standby.format_url("reader"));
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    // A slot on a standby waits for a record that only an active primary writes.
    let log_snapshots = async {
        loop {
            query_text(&production, "SELECT pg_log_standby_snapshot(), pg_sleep(0.1)").await;
        }
    };
    let snapshot = tokio::select! {
        snapshot = generator.create_snapshot() => snapshot.unwrap(),
        () = log_snapshots => unreachable!(),
    };
    let reader =
        fixture.builder.store.open_change_log_reader(&snapshot.to_generation(None)).unwrap();
    let mut followed = Followed { fixture, generator, snapshot, reader, production };
    standby.execute("SELECT pg_wal_replay_pause()").await;
    let resume = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        standby.execute("SELECT pg_wal_replay_resume()").await;
    };
    assert_eq!(tokio::join!(followed.commit("INSERT INTO items VALUES (1)"), resume).0.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bulk_change_of_a_table_without_a_key_does_not_scan_it_for_each_row() {
    let script = "SET ROLE app; CREATE TABLE readings (sensor int, amount int, note text);
        ALTER TABLE readings REPLICA IDENTITY FULL;
        INSERT INTO readings SELECT n / 3, n % 2 FROM generate_series(1, 3000) n";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    let changes = "UPDATE readings SET amount = amount + 10; DELETE FROM readings WHERE sensor % 2 = 0;
        UPDATE readings SET amount = amount + 1 WHERE sensor < 9; UPDATE readings SET amount = 5 WHERE sensor = 7";
    let transactions = followed.commit(changes).await;
    let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
    let scan_query =
        "SELECT seq_scan, n_tup_del FROM pg_stat_user_tables WHERE relname = 'readings'";
    shadow.apply_logged(&transactions).await;
    let scan_count = wait_until_ok(async || {
        let counts = shadow.query(scan_query).await;
        counts
            .strip_suffix("|1500")
            .map(|count| count.parse::<u32>().unwrap())
            .ok_or(counts.clone())
    })
    .await;
    assert!(scan_count < 100, "{scan_count} scans");
    let query = "TABLE readings ORDER BY sensor, amount";
    assert_eq!(shadow.query(query).await, query_text(&followed.production, query).await);
}
