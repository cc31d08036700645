//! Reading from a standby does not change or stall it, and a switchover ends the change log.

use shadowtee_snapshot::Generator;
use tokio::net::{TcpListener, TcpStream};

use crate::fixture::*;
use crate::production::Production;
use crate::production_conflicts::CONFLICT_SCHEMA;

const SCHEMA: &str = "SET ROLE app;
    CREATE TABLE orders (id int PRIMARY KEY); CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    CREATE VIEW balances AS SELECT balance FROM accounts;
    CREATE FUNCTION get_fee() RETURNS int LANGUAGE sql AS 'SELECT 1';
    INSERT INTO accounts VALUES (1, 500)";
const STATE_QUERY: &str =
    "SELECT (SELECT array_agg(id ORDER BY id) FROM orders), balance FROM balances";

async fn wait_for_replay(primary: &Production, standby: &Production) {
    let position = query_text(&primary.connect().await, "SELECT pg_current_wal_flush_lsn()").await;
    let query = format!("SELECT pg_last_wal_replay_lsn() >= '{position}'");
    let client = standby.connect().await;
    wait_until_ok(async || {
        let is_replayed = query_text(&client, &query).await == "t";
        is_replayed.then_some(()).ok_or(format!("the standby has not replayed {position}"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_during_an_open_subtransaction_leaves_the_standbys_rows_intact() {
    for programs in [find_system_programs(), find_newest_programs()] {
        let mut fixture = Fixture::create_with_programs(&programs, SCHEMA, KEEP_ALL_POLICY).await;
        let standby = fixture.production.start_standby().await;
        fixture.builder.config.source_url = Some(standby.format_url("reader"));
        let writer = fixture.production.connect().await;
        let script = "BEGIN; SAVEPOINT item; INSERT INTO orders VALUES (1); RELEASE item;
            UPDATE accounts SET balance = 470";
        writer.batch_execute(script).await.unwrap();
        fixture.production.execute("INSERT INTO orders VALUES (2)").await;
        wait_for_replay(&fixture.production, &standby).await;

        assert_eq!(fixture.start_shadow().await.query(STATE_QUERY).await, "{2}|500");
        writer.batch_execute("COMMIT").await.unwrap();
        wait_for_replay(&fixture.production, &standby).await;
        assert_eq!(query_text(&standby.connect().await, STATE_QUERY).await, "{1,2}|470");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lock_monitor_terminates_a_reader_that_blocks_the_standbys_replay() {
    let fixture = Fixture::create(SCHEMA, KEEP_ALL_POLICY).await;
    let standby = fixture.production.start_standby().await;
    standby.set_parameter("max_standby_streaming_delay", "-1").await;
    let readers = [standby.connect().await, standby.connect().await];
    for (reader, table) in readers.iter().zip(["orders", "accounts"]) {
        let script = format!("SET application_name = 'READER_NAME'; BEGIN; SELECT FROM {table}");
        reader.batch_execute(&script).await.unwrap();
    }
    let monitor = standby.connect().await;
    fixture.production.execute("ALTER TABLE orders ADD tip int").await;
    let statement = include_str!("../../../snapshot/src/source/lock_monitor.sql");
    tokio::select! {
        result = monitor.batch_execute(statement) => panic!("the monitor ended: {result:?}"),
        () = wait_for_replay(&fixture.production, &standby) => {}
    }
    assert!(readers[0].batch_execute("COMMIT").await.is_err());
    readers[1].batch_execute("COMMIT").await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn the_follower_reloads_after_a_switchover_that_leaves_the_former_primary_running() {
    let mut fixture = Fixture::create(SCHEMA, KEEP_ALL_POLICY).await;
    fixture.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    let listener = TcpListener::bind(allocate_address()).await.unwrap();
    let (address, url) = (fixture.production.address, fixture.production.format_url("reader"));
    let proxy_address = listener.local_addr().unwrap();
    fixture.builder.config.source_url =
        Some(url.replace(&address.to_string(), &proxy_address.to_string()));
    let (address_sender, upstream_address) = tokio::sync::watch::channel(address);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let address = *upstream_address.borrow();
            tokio::spawn(async move {
                let mut server = TcpStream::connect(address).await?;
                client.set_nodelay(true).and(server.set_nodelay(true))?;
                tokio::io::copy_bidirectional(&mut client, &mut server).await
            });
        }
    });
    let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
    let snapshot = generator.create_snapshot().await.unwrap();
    assert!(fixture.open_image(&snapshot).await.change_log().is_some());

    let promote_standby = async {
        let standby = fixture.production.start_standby().await;
        standby.execute("SELECT pg_promote()").await;
        standby.execute("INSERT INTO orders VALUES (1)").await;
        address_sender.send_replace(standby.address);
        standby
    };
    let _standby = generator.follow_during(promote_standby).await;
    let shadow = fixture.start_shadow_on(&generator.create_snapshot().await.unwrap()).await;
    assert_eq!(shadow.query(STATE_QUERY).await, "{1}|500");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_from_a_busy_standby_is_repeated_after_a_lock_conflict() {
    let mut fixture = Fixture::create(CONFLICT_SCHEMA, KEEP_ALL_POLICY).await;
    let standby = fixture.production.start_standby().await;
    fixture.builder.config.source_url = Some(standby.format_url("reader"));
    // Only the lock monitor may resolve the conflict.
    standby.set_parameter("max_standby_streaming_delay", "-1").await;
    standby.set_parameter("deadlock_timeout", "1h").await;
    let migration = fixture.production.connect().await;
    migration.batch_execute("BEGIN; INSERT INTO orders VALUES (1); LOCK orders").await.unwrap();
    fixture.production.execute("INSERT INTO customers VALUES (1)").await;
    wait_for_replay(&fixture.production, &standby).await;
    let migrate = async {
        let client = standby.connect().await;
        wait_until_ok(async || {
            let query = "SELECT DISTINCT relation::regclass FROM pg_locks WHERE NOT granted";
            let relation = query_text(&client, query).await;
            (relation == "orders").then_some(()).ok_or(relation)
        })
        .await;
        migration.batch_execute("LOCK customers; COMMIT").await.unwrap();
    };
    let shadow = tokio::join!(fixture.start_shadow(), migrate).0;
    // The first transaction snapshot did not have the order.
    assert_eq!(shadow.query("SELECT count(*) FROM sales").await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_of_a_lagging_standby_waits_for_the_primarys_commits() {
    let script = "SET ROLE app; CREATE TABLE levels AS SELECT 0 AS level";
    let mut fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    let standby = fixture.production.start_standby().await;
    standby.set_parameter("recovery_min_apply_delay", "8s").await;
    fixture.builder.config.source_url = Some(standby.format_url("reader"));
    for (level, primary_url) in [("1", None), ("2", Some(fixture.production.format_url("reader")))]
    {
        fixture.builder.config.primary_url = primary_url;
        fixture.production.execute(&format!("UPDATE levels SET level = {level}")).await;
        assert_eq!(fixture.start_shadow().await.query("TABLE levels").await, level);
    }
}
