//! Production's locks, WAL and shutdown take precedence over snapshots and the follower.

use shadowtee_config::SnapshotMethod;
use shadowtee_snapshot::Generator;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::change_log::Followed;
use crate::fixture::*;

const SLOTS_QUERY: &str = "SELECT slot_name FROM pg_replication_slots";

/// Reading the definition of the view locks both tables.
pub const CONFLICT_SCHEMA: &str = "SET ROLE app; CREATE TABLE customers (id int);
    CREATE TABLE orders (id int); CREATE VIEW sales AS SELECT FROM customers, orders";

#[tokio::test(flavor = "multi_thread")]
async fn a_schema_dump_releases_the_lock_that_a_migration_waits_for() {
    check_dump_yields_locks(&Fixture::create(CONFLICT_SCHEMA, KEEP_ALL_POLICY).await).await;
}

pub async fn check_dump_yields_locks(fixture: &Fixture) {
    // No deadlock check may resolve the conflict.
    fixture.production.set_parameter("deadlock_timeout", "1h").await;
    let migration = fixture.production.connect().await;
    migration.batch_execute("BEGIN; SET lock_timeout = '30s'; LOCK orders").await.unwrap();
    let migrate = async {
        wait_until_ok(async || {
            let query = "SELECT DISTINCT relation::regclass FROM pg_locks WHERE NOT granted";
            let relation = query_text(&migration, query).await;
            (relation == "orders").then_some(()).ok_or(relation)
        })
        .await;
        migration.batch_execute("LOCK customers; COMMIT").await.unwrap();
    };
    tokio::join!(fixture.builder.create_snapshot(), migrate).0.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_blocks_a_migration_is_repeated_without_duplicate_rows() {
    let script = "SET ROLE app; CREATE TABLE notes (content text);
        INSERT INTO notes SELECT repeat(md5(n::text), 8) FROM generate_series(1, 200000) n";
    let fixture = Fixture::create(script, "").await;
    let migration = "DO $$ BEGIN
        WHILE NOT EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'COPY%') LOOP
            PERFORM pg_stat_clear_snapshot(), pg_sleep(0.002);
        END LOOP;
        LOCK notes; END $$";
    let shadow = tokio::join!(fixture.start_shadow(), fixture.production.execute(migration)).0;
    assert_eq!(shadow.query("SELECT count(*) FROM notes").await, "200000");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_production_keeps_locked_does_not_hold_up_the_schema_dump() {
    let script =
        "SET ROLE app; CREATE TABLE numbers (total int); CREATE TABLE notes AS SELECT 1 AS id";
    let mut fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    fixture.builder.config.snapshot.empty_tables = vec!["numbers".into()];
    let service = fixture.production.connect().await;
    service.batch_execute("BEGIN; LOCK numbers").await.unwrap();
    let query = "SELECT id, (SELECT count(*) FROM numbers) FROM notes";
    assert_eq!(fixture.start_shadow().await.query(query).await, "1|0");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_table_that_production_often_locks_is_copied_in_parts_and_in_order() {
    let script = "SET ROLE app; CREATE TABLE notes (id int, content text);
        INSERT INTO notes SELECT n, repeat(md5(n::text), 8) FROM generate_series(1, 50000) n";
    let fixture = Fixture::create(script, "table.notes.keep = ['id']").await;
    let service = fixture.production.connect().await;
    // It needs the lock during every read that extends to the end of the table from its first page.
    let lock_table = "DO $$ BEGIN LOOP
        IF EXISTS (SELECT FROM pg_stat_activity WHERE query LIKE 'COPY%\"notes\" ) TO STDOUT') THEN
            LOCK notes; PERFORM pg_sleep(0.01);
        END IF;
        COMMIT; PERFORM pg_sleep(0.002);
    END LOOP; END $$";
    let shadow = tokio::select! {
        shadow = fixture.start_shadow() => shadow,
        result = service.batch_execute(lock_table) => panic!("{result:?}"),
    };
    let query = "SELECT count(*), bool_and(id = position)
        FROM (SELECT id, row_number() OVER () AS position FROM notes) numbered";
    assert_eq!(shadow.query(query).await, "50000|t");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_stops_responding_yields_its_locks() {
    let script = "SET ROLE app; CREATE TABLE notes (id int)";
    let mut fixture = Fixture::create(script, "").await;
    // It forwards the node's connections until one has locked the table.
    let listener = TcpListener::bind(allocate_address()).await.unwrap();
    let (address, server) = (listener.local_addr().unwrap(), fixture.production.address);
    let url = fixture.production.format_url("reader");
    fixture.builder.config.source_url =
        Some(url.replace(&server.to_string(), &address.to_string()));
    let pause = CancellationToken::new();
    let forward_connection = |mut client: TcpStream, pause: CancellationToken| async move {
        let mut server = TcpStream::connect(server).await.unwrap();
        let ((mut client_reader, mut client_writer), (mut reader, mut writer)) =
            (client.split(), server.split());
        let forward_requests = async {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(length @ 1..) = client_reader.read(&mut buffer).await {
                if memchr::memmem::find(&buffer[..length], b"COPY (SELECT").is_some() {
                    return pause.cancel();
                }
                let _ = writer.write_all(&buffer[..length]).await;
            }
        };
        tokio::select! {
            () = pause.cancelled() => {}
            () = forward_requests => {}
            _ = tokio::io::copy(&mut reader, &mut client_writer) => {}
        }
        if pause.is_cancelled() {
            std::future::pending().await
        }
    };
    let forward = async {
        loop {
            tokio::spawn(forward_connection(listener.accept().await.unwrap().0, pause.clone()));
        }
    };
    let migrate = async {
        pause.cancelled().await;
        fixture.production.execute("SET lock_timeout = '30s'; LOCK notes").await;
    };
    tokio::select! {
        () = migrate => {}
        () = forward => {}
        result = fixture.builder.create_snapshot() => panic!("{:?}", result.err()),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_slot_is_dropped_after_its_name_has_changed() {
    let Followed { mut fixture, generator, production, .. } = Followed::start_on_items().await;
    generator.stop().await.unwrap();
    fixture.builder.config.snapshot.slot_name = "other".into();
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    generator.create_snapshot().await.unwrap();
    assert_eq!(query_text(&production, SLOTS_QUERY).await, "other");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_slot_is_dropped_once_production_no_longer_limits_its_wal() {
    let mut followed = Followed::start_on_items().await;
    followed.fixture.production.set_parameter("max_slot_wal_keep_size", "-1").await;
    wait_until_ok(async || {
        followed.generator.follow_during(tokio::task::yield_now()).await;
        followed.generator.has_diverged().then_some(()).ok_or("still following".into())
    })
    .await;
    assert_eq!(query_text(&followed.production, SLOTS_QUERY).await, "");

    // The same holds for a node that refuses to start.
    let Followed { fixture, mut generator, production, .. } = followed;
    fixture.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    generator.create_snapshot().await.unwrap();
    generator.stop().await.unwrap();
    assert_eq!(query_text(&production, SLOTS_QUERY).await, "shadowtee");
    fixture.production.set_parameter("max_slot_wal_keep_size", "-1").await;
    let mut builder = fixture.builder.clone();
    builder.config.snapshot.method = Some(SnapshotMethod::Follow);
    assert!(Generator::start(builder).await.is_err());
    assert_eq!(query_text(&production, SLOTS_QUERY).await, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_records_a_slot_for_as_long_as_production_has_it() {
    let Followed { fixture, generator, production, .. } = Followed::start_on_items().await;
    // As in a cancelled load, this deletes the follower's directory and leaves the slot.
    drop(generator);
    assert_eq!(query_text(&production, SLOTS_QUERY).await, "shadowtee");
    assert!(fixture.builder.store.may_have_slot());
    Generator::start(fixture.builder.clone()).await.unwrap();
    assert_eq!(query_text(&production, SLOTS_QUERY).await, "");
    assert!(!fixture.builder.store.may_have_slot());
}

#[tokio::test(flavor = "multi_thread")]
async fn production_disconnects_a_silent_follower_whatever_its_own_timeout() {
    let mut followed = Followed::start_on_items().await;
    followed.fixture.production.set_parameter("wal_sender_timeout", "0").await;
    followed.commit("INSERT INTO items VALUES (1)").await;
    wait_until_ok(async || {
        let senders = query_text(&followed.production, "TABLE pg_stat_replication").await;
        senders.is_empty().then_some(()).ok_or(senders)
    })
    .await;
    assert_eq!(followed.commit("INSERT INTO items VALUES (2)").await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_without_a_lock_conflict_needs_no_privilege_to_terminate() {
    let script = "REVOKE EXECUTE ON FUNCTION pg_terminate_backend FROM PUBLIC;
        SET ROLE app; CREATE TABLE notes (content text);
        INSERT INTO notes SELECT md5(n::text) FROM generate_series(1, 50000) n";
    Fixture::create(script, "").await.builder.create_snapshot().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_that_ends_at_the_commit_of_a_copy_does_not_fail_the_next_copy() {
    let script =
        "SET ROLE app; CREATE TABLE notes AS SELECT 1 AS id; CREATE TABLE orders AS SELECT 2 AS id";
    let mut fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    fixture.builder.config.snapshot.stream_count = 1;
    let listener = TcpListener::bind(allocate_address()).await.unwrap();
    let (address, server) = (listener.local_addr().unwrap(), fixture.production.address);
    let url = fixture.production.format_url("reader");
    fixture.builder.config.source_url =
        Some(url.replace(&server.to_string(), &address.to_string()));
    let disconnection = CancellationToken::new();
    // It closes each connection at the first `COMMIT` after a `COPY`.
    let forward_connection = move |mut client: TcpStream, disconnection: CancellationToken| async move {
        let mut server = TcpStream::connect(server).await.unwrap();
        [&client, &server].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
        let ((mut client_reader, mut client_writer), (mut reader, mut writer)) =
            (client.split(), server.split());
        let forward_requests = async {
            let (mut buffer, mut has_copied) = (vec![0; 1 << 16], false);
            while let Ok(length @ 1..) = client_reader.read(&mut buffer).await {
                let has_text =
                    |text: &[u8]| memchr::memmem::find(&buffer[..length], text).is_some();
                has_copied |= has_text(b"COPY (SELECT");
                if has_copied && has_text(b"COMMIT") {
                    return disconnection.cancel();
                }
                let _ = writer.write_all(&buffer[..length]).await;
            }
        };
        tokio::select! {
            () = forward_requests => {}
            _ = tokio::io::copy(&mut reader, &mut client_writer) => {}
        }
    };
    let accept_connections = async {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(forward_connection(client, disconnection.clone()));
        }
    };
    let shadow = tokio::select! {
        shadow = fixture.start_shadow() => shadow,
        () = accept_connections => panic!("the proxy's listener has failed"),
    };
    assert!(disconnection.is_cancelled());
    assert_eq!(shadow.query("TABLE notes; TABLE orders").await, "1\n2");
}
