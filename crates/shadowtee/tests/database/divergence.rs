//! The follower notices what the WAL does not describe, and is loaded again.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use shadowtee_snapshot::Generator;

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

#[tokio::test(flavor = "multi_thread")]
async fn only_a_value_without_the_syntax_of_its_type_stops_the_follower() {
    let script = "SET ROLE app; CREATE TYPE house AS (town text, number int);
        CREATE TABLE addresses (id int PRIMARY KEY, house house, prices money[], ratios float8[],
            amount numeric, times timestamptz[], opening timetz, stay daterange, flags bool[],
            is_open bool, networks inet[], block cidr)";
    let mut followed = Followed::start(&find_system_programs(), script, KEEP_ALL_POLICY).await;
    let insert = "INSERT INTO addresses VALUES (1, ('Leith', NULL), '{-1234.5}',
        '{NaN,-Infinity,1e-300,NULL}', 1e400, '{-infinity,0044-03-15 BC,2020-01-02 03:04:05.6}',
        '03:04+05:30', '[2020-01-02,)', '{t,f}', true, '{::ffff:1.2.3.4,10.1.2.3/8}', '10/8')";
    assert_eq!(followed.commit(insert).await.len(), 1);
    let migration = "ALTER TYPE house DROP ATTRIBUTE number, ADD ATTRIBUTE number text;
        INSERT INTO addresses VALUES (2, ('Leith', '14 Quixote Street'))";
    followed.production.batch_execute(migration).await.unwrap();
    wait_until_ok(async || {
        followed.generator.follow_during(tokio::task::yield_now()).await;
        followed.generator.has_diverged().then_some(()).ok_or("still following".into())
    })
    .await;
    assert_eq!(find_files_containing(followed.fixture.directory.path(), "Quixote").len(), 0);
}
