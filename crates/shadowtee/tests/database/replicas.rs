//! `database.replica_addresses` lead to a server that behaves as production's replicas do.

use shadowtee_database::{Programs, ShadowDatabase};
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use crate::fixture::*;
use crate::row_writer::read_rows;

async fn check_replica(programs: &Programs) {
    let script = "SET ROLE app; CREATE TABLE items (id int PRIMARY KEY)";
    let fixture = Fixture::create_with_programs(programs, script, KEEP_ALL_POLICY).await;
    let mut image = fixture.open_image(&fixture.builder.create_snapshot().await.unwrap()).await;
    // The second round starts from a frozen database, as after a migration.
    for round in 0..2 {
        let spec = SandboxSpec {
            helper_program: BINARY.into(),
            store_addresses: shadowtee_config::DatabaseConfig {
                replica_addresses: vec!["replica.shop.test:6432".into()],
                ..fixture.builder.config.clone()
            }
            .list_addresses(),
            ..SandboxSpec::default()
        };
        let sandbox = Sandbox::create(spec).await.unwrap().0;
        let directory = fixture.directory.path().join(format!("round-{round}"));
        let database = ShadowDatabase::start(&sandbox, &image, &directory).await.unwrap();
        let shadow = Shadow { database, sandbox, directory };
        let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
        let mut writer = shadow.database.get_first_database().open_row_writer().await.unwrap();
        let socket = shadow
            .sandbox
            .connect(shadow.sandbox.get_store_address("database.replica_addresses").unwrap())
            .await
            .unwrap();
        let mut config = tokio_postgres::Config::new();
        let (replica, connection) =
            config.user("app").dbname("shop").connect_raw(socket, NoTls).await.unwrap();
        tokio::spawn(connection);

        assert_eq!(query_text(&replica, "SELECT pg_is_in_recovery()").await, "t");
        let error = replica.batch_execute("INSERT INTO items VALUES (0)").await.unwrap_err();
        assert_eq!(error.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
        let primary = shadow.connect().await;
        for id in 1..50 {
            primary.execute("INSERT INTO items VALUES ($1)", &[&id]).await.unwrap();
            assert_eq!(query_text(&replica, "TABLE items").await, id.to_string());
            writer.undo_rows(&read_rows(&mut stream).await).await.unwrap();
            assert_eq!(query_text(&replica, "TABLE items").await, "");
        }
        if round == 0 {
            drop(stream);
            image = shadow.database.freeze().await.unwrap();
            continue;
        }
        // Without the standby, the stream fails instead of waiting for ever.
        let socket = shadow
            .sandbox
            .connect(shadow.sandbox.get_store_address("database.replica_addresses").unwrap())
            .await
            .unwrap();
        let (superuser, connection) =
            config.user("postgres").connect_raw(socket, NoTls).await.unwrap();
        tokio::spawn(connection);
        let terminate = "COPY (SELECT) TO PROGRAM 'kill -QUIT $(head -1 postmaster.pid)'";
        let _ = superuser.batch_execute(terminate).await;
        wait_until_ok(async || {
            stream.read_committed().await.err().ok_or("the stream works".into())
        })
        .await;
        drop(image);
        shadow.database.discard().await;
        break;
    }
    let names = std::fs::read_dir(fixture.directory.path())
        .unwrap()
        .map(|entry| entry.unwrap().file_name());
    assert_eq!(names.collect::<Vec<_>>(), ["snapshots"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_is_read_only_and_has_every_commit_on_the_system_release() {
    check_replica(&find_system_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_is_read_only_and_has_every_commit_on_the_newest_release() {
    check_replica(&find_newest_programs()).await;
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the replica's address accepts writes")]
async fn a_replica_that_is_listed_in_addresses_refuses_writes() {
    let mut fixture = Fixture::create("SET ROLE app; CREATE TABLE items (id int)", "").await;
    let standby = fixture.production.start_standby().await;
    fixture.builder.config.source_url = Some(standby.format_url("reader"));
    fixture.builder.config.addresses = vec![standby.address.to_string()];
    let shadow = fixture.start_shadow().await;
    let result = shadow.connect().await.batch_execute("INSERT INTO items VALUES (1)").await;
    assert!(result.is_err(), "the replica's address accepts writes");
}
