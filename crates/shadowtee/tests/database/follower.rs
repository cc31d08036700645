//! A generation from the follower equals one from `COPY`, and the follower never endangers production.

use serde_json::{Value, json};
use shadowtee_config::SnapshotMethod;
use shadowtee_database::Programs;
use shadowtee_masking::{Key, Masker, Policy};
use shadowtee_snapshot::{Generator, list_follow_problems};

use crate::change_log::Followed;
use crate::fixture::*;

const SCHEMA: &str = r#"
    SET ROLE app;
    CREATE TABLE customers (
        id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, email text UNIQUE, is_active bool, tags text[],
        profile jsonb, notes text, born date, upper_email text GENERATED ALWAYS AS (upper(email)) STORED);
    ALTER TABLE customers ALTER notes SET STORAGE EXTERNAL;
    CREATE TABLE "Sign Ins" (email text, day int, PRIMARY KEY (email, day)) PARTITION BY HASH (email);
    CREATE TABLE even PARTITION OF "Sign Ins" FOR VALUES WITH (MODULUS 2, REMAINDER 0);
    CREATE TABLE odd PARTITION OF "Sign Ins" FOR VALUES WITH (MODULUS 2, REMAINDER 1);
    CREATE TABLE events (customer_id int REFERENCES customers ON DELETE CASCADE, detail json);
    ALTER TABLE events REPLICA IDENTITY FULL;
    CREATE TABLE queue (id serial PRIMARY KEY);
    CREATE FUNCTION enqueue() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO public.queue DEFAULT VALUES; RETURN NEW; END';
    CREATE TRIGGER enqueue AFTER INSERT ON customers FOR EACH ROW EXECUTE FUNCTION enqueue();
    CREATE MATERIALIZED VIEW customer_count AS SELECT count(*) FROM customers;
    INSERT INTO customers (email, notes) VALUES ('Zebediah@example.test', repeat('Quixote ', 2000))"#;
const POLICY: &str = "table.'*'.keep = ['id', 'customer_id', 'day']";
const CHANGES: [&str; 9] = [
    "INSERT INTO customers (email, is_active, tags, profile, born)
     SELECT 'Zebediah' || n || '@example.test', n % 2 = 0, ARRAY[E'Quixote''s\\n', NULL],
            '{\"name\": \"Zebediah\"}', '1990-02-03' FROM generate_series(1, 3000) n",
    "UPDATE customers SET is_active = true, email = 'x' || email WHERE id < 50",
    "INSERT INTO \"Sign Ins\" SELECT email, 1 FROM customers WHERE id < 20",
    "UPDATE \"Sign Ins\" SET email = 'y' || email",
    "INSERT INTO events SELECT id / 2, CASE WHEN id < 8 THEN json '{\"a\":  \"Quixote\"}' END FROM customers WHERE id BETWEEN 2 AND 15",
    "UPDATE events SET customer_id = 9 WHERE ctid IN ('(0,1)', '(0,9)')",
    "DELETE FROM customers WHERE id IN (3, 6) OR id > 2000",
    "BEGIN; DELETE FROM customers; ROLLBACK",
    "TRUNCATE queue; INSERT INTO queue DEFAULT VALUES",
];
const SLOTS_QUERY: &str = "SELECT slot_name FROM pg_replication_slots";

async fn create_fixture(programs: &Programs) -> Fixture {
    let mut fixture = Fixture::create_with_programs(programs, SCHEMA, POLICY).await;
    fixture.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    fixture.builder.config.snapshot.method = Some(SnapshotMethod::Follow);
    fixture
}

/// Cuts a generation and compares it with a fresh copy. Returns the identifier of the cluster that it
/// came from, which stays the same until the follower is loaded again.
async fn check_generation(fixture: &Fixture, generator: &mut Generator) -> String {
    let (followed, copied) =
        tokio::join!(generator.create_snapshot(), fixture.builder.create_snapshot());
    let (followed, copied) = (followed.unwrap(), copied.unwrap());
    let (followed, copied) =
        tokio::join!(fixture.start_shadow_on(&followed), fixture.start_shadow_on(&copied));
    let tables = ["customers", "even", "odd", "events", "queue", "customer_count"];
    let query = tables.map(|table| format!("SELECT t::text FROM {table} t ORDER BY 1")).join(";");
    assert!(
        followed.query(&query).await == copied.query(&query).await,
        "the follower differs from a copy"
    );
    let query = "SELECT nextval('queue_id_seq')";
    assert_eq!(followed.query(query).await, copied.query(query).await);
    followed.query("SELECT system_identifier FROM pg_control_system()").await
}

async fn check_following(programs: &Programs) {
    let fixture = create_fixture(programs).await;
    let production = fixture.production.connect().await;
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    // Production keeps writing during the load, so the copy and the stream must meet exactly.
    let stop = tokio_util::sync::CancellationToken::new();
    let write = async {
        while !stop.is_cancelled() {
            production
                .batch_execute("INSERT INTO queue DEFAULT VALUES; SELECT pg_sleep(0.002)")
                .await
                .unwrap();
        }
    };
    let load = async {
        let _stop_guard = stop.drop_guard_ref();
        generator.create_snapshot().await.unwrap()
    };
    let first = tokio::join!(write, load).1;
    let identifier = fixture
        .start_shadow_on(&first)
        .await
        .query("SELECT system_identifier FROM pg_control_system()")
        .await;
    assert_eq!(check_generation(&fixture, &mut generator).await, identifier);

    // It survives a broken connection and a restart without reading the tables again.
    let (before_restart, after_restart) = CHANGES.split_at(5);
    for change in before_restart {
        generator.follow_during(production.batch_execute(change)).await.unwrap();
        query_text(
            &production,
            "SELECT pg_terminate_backend(active_pid) FROM pg_replication_slots",
        )
        .await;
    }
    generator.stop().await.unwrap();
    for change in after_restart {
        production.batch_execute(change).await.unwrap();
    }
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    assert_eq!(check_generation(&fixture, &mut generator).await, identifier);
    assert!(!generator.has_diverged());
    generator.stop().await.unwrap();
    for value in ["Zebediah", "Quixote"] {
        assert_eq!(find_files_containing(fixture.directory.path(), value).len(), 0);
    }
    assert_eq!(query_text(&production, "SELECT count(*) FROM pg_publication").await, "0");
}

#[tokio::test(flavor = "multi_thread")]
async fn equals_a_copy_on_the_system_release() {
    check_following(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn equals_a_copy_on_the_newest_release() {
    check_following(&find_newest_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reloads_after_a_schema_change_a_rewrite_or_a_lost_slot() {
    let fixture = create_fixture(&find_system_programs()).await;
    let production = fixture.production.connect().await;
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    generator.create_snapshot().await.unwrap();

    production
        .batch_execute(
            "ALTER TABLE customers ADD nickname text; ALTER TABLE customers RENAME born TO birthday;
             UPDATE customers SET nickname = 'Rocinante'",
        )
        .await
        .unwrap();
    wait_until_ok(async || {
        generator.follow_during(tokio::task::yield_now()).await;
        generator.has_diverged().then_some(()).ok_or("still following".into())
    })
    .await;
    assert_eq!(query_text(&production, SLOTS_QUERY).await, "");
    let mut identifier = check_generation(&fixture, &mut generator).await;
    assert_eq!(find_files_containing(fixture.directory.path(), "Rocinante").len(), 0);

    // Neither of these is in the stream.
    for change in [
        "ALTER TABLE queue ADD priority int DEFAULT 7, ALTER id SET STATISTICS 5",
        "ALTER TABLE queue ALTER priority TYPE int USING priority + 1",
    ] {
        production.batch_execute(change).await.unwrap();
        let previous_identifier =
            std::mem::replace(&mut identifier, check_generation(&fixture, &mut generator).await);
        assert_ne!(identifier, previous_identifier);
    }

    // While the follower is stopped, production gives up the slot instead of keeping its WAL.
    generator.stop().await.unwrap();
    fixture.production.set_parameter("max_slot_wal_keep_size", "1MB").await;
    wait_until_ok(async || {
        query_text(
            &production,
            "INSERT INTO queue DEFAULT VALUES; SELECT pg_switch_wal(); CHECKPOINT",
        )
        .await;
        let status = query_text(&production, "SELECT wal_status FROM pg_replication_slots").await;
        (status == "lost").then_some(()).ok_or(status)
    })
    .await;
    fixture.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    assert_ne!(check_generation(&fixture, &mut generator).await, identifier);
    assert_eq!(query_text(&production, SLOTS_QUERY).await, "shadowtee");

    // A table that cannot be followed does not end the generations.
    production
        .batch_execute("ALTER TABLE events REPLICA IDENTITY DEFAULT; INSERT INTO events VALUES (1)")
        .await
        .unwrap();
    check_generation(&fixture, &mut generator).await;
    assert_eq!(query_text(&production, SLOTS_QUERY).await, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_an_unsafe_production_before_it_creates_a_slot() {
    let script = "CREATE TABLE keyless (a int); CREATE UNLOGGED TABLE cache (a int PRIMARY KEY);
        CREATE TABLE audited (a int PRIMARY KEY);
        CREATE TRIGGER audit BEFORE UPDATE ON audited
            FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();
        ALTER TABLE audited ENABLE ALWAYS TRIGGER audit; ALTER ROLE reader NOREPLICATION";
    let mut fixture = Fixture::create(script, "").await;
    fixture.builder.config.snapshot.method = Some(SnapshotMethod::Follow);
    let error = Generator::start(fixture.builder.clone()).await.err().unwrap().to_string();
    for expected in [
        "max_slot_wal_keep_size is not set",
        "lacks REPLICATION",
        "empty_tables: public.keyless",
        "empty_tables: public.cache",
        "empty_tables: public.audited",
    ] {
        assert_contains(&error, expected);
    }
    assert_eq!(query_text(&fixture.production.connect().await, SLOTS_QUERY).await, "");

    fixture.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    fixture.production.execute("ALTER ROLE reader REPLICATION").await;
    fixture.production.execute("ALTER TABLE audited ENABLE TRIGGER audit").await;
    fixture.builder.config.snapshot.empty_tables = vec!["keyless".into(), "cache".into()];
    Generator::start(fixture.builder.clone()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn never_becomes_a_synchronous_standby() {
    let mut followed = Followed::start_on_items().await;
    // The slot advances, although the follower has no flush position that would make it a candidate.
    let position = query_text(
        &followed.production,
        "INSERT INTO items VALUES (1); SELECT pg_current_wal_lsn()",
    )
    .await;
    let query = format!(
        "SELECT confirmed_flush_lsn >= '{position}', flush_lsn FROM pg_replication_slots, pg_stat_replication"
    );
    wait_until_ok(async || {
        followed.read_through_now().await.unwrap();
        let state = query_text(&followed.production, &query).await;
        (state == "t|NULL").then_some(()).ok_or(state)
    })
    .await;

    followed.fixture.production.set_parameter("synchronous_standby_names", "*").await;
    assert_eq!(followed.read_through_now().await, None);
    assert_eq!(query_text(&followed.production, SLOTS_QUERY).await, "");
    let mut builder = followed.fixture.builder.clone();
    builder.config.snapshot.method = Some(SnapshotMethod::Follow);
    let error = Generator::start(builder).await.err().unwrap();
    assert_contains(&error.to_string(), "synchronous_standby_names");
    // Without a configured method, the generation is copied.
    let snapshot = followed.generator.create_snapshot().await.unwrap();
    assert!(followed.fixture.open_image(&snapshot).await.change_log().is_none());
    assert_eq!(query_text(&followed.production, SLOTS_QUERY).await, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn reloads_after_a_failover_that_keeps_the_slot_and_loses_a_commit() {
    let script = "SET ROLE app; CREATE TABLE items (id int PRIMARY KEY)";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    let standby = followed.fixture.production.start_standby().await;
    standby.execute("SELECT pg_promote()").await;
    standby
        .execute("SELECT pg_create_logical_replication_slot('shadowtee', 'test_decoding')")
        .await;
    followed.commit("INSERT INTO items SELECT generate_series(1, 1000)").await;
    followed.generator.stop().await.unwrap();
    for first_id in (1001..3000).step_by(100) {
        standby
            .execute(&format!(
                "INSERT INTO items SELECT generate_series({first_id}, {first_id} + 99)"
            ))
            .await;
    }

    let mut fixture = followed.fixture;
    fixture.builder.config.source_url = Some(standby.format_url("reader"));
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    let shadow = fixture.start_shadow_on(&generator.create_snapshot().await.unwrap()).await;
    assert_eq!(shadow.query("SELECT min(id), count(*) FROM items").await, "1001|2000");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_log_continues_after_the_promotion_of_a_standby_that_has_the_slot() {
    let script = "SET ROLE app; CREATE TABLE items (id int PRIMARY KEY)";
    let mut followed = Followed::start(&find_newest_programs(), script, KEEP_ALL_POLICY).await;
    let standby = followed.fixture.production.start_standby().await;
    // A slot on a standby waits for a record that only an active primary writes.
    let log_snapshots = async {
        loop {
            query_text(&followed.production, "SELECT pg_log_standby_snapshot(), pg_sleep(0.1)")
                .await;
        }
    };
    tokio::select! {
        () = standby.execute("SELECT pg_create_logical_replication_slot('shadowtee', 'test_decoding')") => {}
        () = log_snapshots => unreachable!(),
    }
    assert_eq!(followed.commit("INSERT INTO items VALUES (1)").await.len(), 1);
    followed.generator.stop().await.unwrap();
    wait_until_ok(async || {
        let rows = query_text(&standby.connect().await, "TABLE items").await;
        (rows == "1").then_some(()).ok_or(rows)
    })
    .await;
    standby.execute("SELECT pg_promote()").await;
    followed.production = standby.connect().await;
    followed.fixture.builder.config.source_url = Some(standby.format_url("reader"));
    followed.generator = Generator::start(followed.fixture.builder.clone()).await.unwrap();
    assert_eq!(followed.commit("INSERT INTO items VALUES (2)").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn follows_partitions_whose_keys_repeat_in_each_other() {
    let script = "SET ROLE app;
        CREATE TABLE events (id int, region text, count int) PARTITION BY LIST (lower(region));
        CREATE TABLE east PARTITION OF events (PRIMARY KEY (id)) FOR VALUES IN ('east');
        CREATE TABLE west PARTITION OF events (PRIMARY KEY (id)) FOR VALUES IN ('west');
        INSERT INTO events SELECT id, region, 0 FROM generate_series(1, 2) id, unnest('{east,west}'::text[]) region";
    let mut followed = Followed::start(
        &find_system_programs(),
        script,
        "table.events.keep = ['id', 'region', 'count']",
    )
    .await;
    let changes = "UPDATE west SET count = 7 WHERE id = 1; DELETE FROM west WHERE id = 2";
    let transactions = followed.commit(changes).await;
    let shadow = followed.fixture.start_shadow_on(&followed.snapshot).await;
    shadow.apply_logged(&transactions).await;
    let query = "TABLE events ORDER BY region, id";
    assert_eq!(shadow.query(query).await, "1|east|0\n2|east|0\n1|west|7");

    let masker = Masker::new(&Key::from_bytes([7; 32]), &Policy::default());
    let problems = list_follow_problems(&followed.fixture.builder.config, &masker).await.unwrap();
    assert_contains(&problems.concat(), "a partition key that the policy masks");
}

#[tokio::test(flavor = "multi_thread")]
async fn resumes_from_a_state_file_of_format_1() {
    let Followed { fixture, generator, snapshot, .. } = Followed::start_on_items().await;
    generator.stop().await.unwrap();
    let path = fixture.builder.store.get_follower_directory().join("state.json");
    let state: Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    let position = &state["applied"]["position"];
    let mut old_state = json!({
        "format_version": 1,
        "applied": { "position": position, "truncated_tables": [], "is_uncertain": false },
        "log_position": { "tables": [], "segment": 1, "logged_position": position },
    });
    for key in ["fingerprint", "major_version", "definition_digest", "file_nodes", "settings"] {
        old_state[key] = state[key].clone();
    }
    std::fs::write(&path, old_state.to_string()).unwrap();
    fixture.production.execute("INSERT INTO items VALUES (1)").await;

    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    assert!(generator.has_diverged(), "it needs a generation to start its log");
    let second = fixture.start_shadow_on(&generator.create_snapshot().await.unwrap()).await;
    let query = "SELECT system_identifier FROM pg_control_system()";
    assert_eq!(
        second.query(query).await,
        fixture.start_shadow_on(&snapshot).await.query(query).await
    );
    assert_eq!(second.query("SELECT id FROM items").await, "1");
}
