//! Production's locks, WAL and shutdown take precedence over snapshots and the follower.

use shadowtee_config::SnapshotMethod;
use shadowtee_snapshot::Generator;

use crate::change_log::Followed;
use crate::fixture::*;

const SLOTS_QUERY: &str = "SELECT slot_name FROM pg_replication_slots";

#[tokio::test(flavor = "multi_thread")]
async fn a_schema_dump_releases_the_lock_that_a_migration_waits_for() {
    let script = "SET ROLE app; CREATE TABLE customers (id int); CREATE TABLE orders (id int)";
    let fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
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
