//! What only the branches of a shared server do.

use std::time::Duration;

use shadowtee_config::DatabaseConfig;
use shadowtee_sandbox::ProcessSpec;
use shadowtee_state::{GeneratedKey, PatchOperation, StateError, check_branch_support};
use tokio::io::AsyncReadExt;
use tokio_postgres::NoTls;
use tokio_postgres::error::SqlState;

use super::*;
use crate::row_writer::{CHANGES, SCHEMA, read_rows};

async fn connect_to(sandbox: &Sandbox, address_key: &str, database: &str) -> Client {
    let stream = sandbox.connect(sandbox.get_store_address(address_key).unwrap()).await.unwrap();
    let mut config = tokio_postgres::Config::new();
    let (client, connection) =
        config.user("app").dbname(database).connect_raw(stream, NoTls).await.unwrap();
    tokio::spawn(connection);
    client
}

/// Starts a server without a change log, and one executor.
async fn start_on_snapshot(fixture: &Fixture, image: DatabaseImage) -> Executor {
    let spec = StateServerSpec {
        image,
        sandbox: create_sandbox_spec(),
        directory: fixture.directory.path().join("state"),
        generation_timestamp: Timestamp(7),
        change_log: None,
    };
    let server = StateServer::start(spec.clone()).await.unwrap();
    assert_eq!(server.wait_for_history(get_time()).await, Ok(Coverage::Ended { at: Timestamp(7) }));
    Executor::start(&server, spec.sandbox).await
}

#[tokio::test]
async fn changes_are_spelled_and_annotated_as_a_change_streams_are() {
    for programs in [find_system_programs(), find_newest_programs()] {
        let fixture = Fixture::create_with_programs(&programs, SCHEMA, KEEP_ALL_POLICY).await;
        let image = fixture.open_image(&fixture.builder.create_snapshot().await.unwrap()).await;
        let shadow = Shadow::start(&image, fixture.directory.path()).await;
        let mut stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
        let executor = start_on_snapshot(&fixture, image).await;
        for change in CHANGES {
            shadow.query(change).await;
            executor.query(change).await;
            let expected_rows = read_rows(&mut stream).await;
            assert!(!expected_rows.is_empty(), "{change}");
            assert_eq!(executor.take_rows().await, expected_rows, "{change}");
        }
    }
}

#[tokio::test]
async fn each_database_of_a_server_has_a_branch() {
    let mut fixture = Fixture::create(SHOP_SCHEMA, KEEP_ALL_POLICY).await;
    fixture.production.execute("CREATE DATABASE billing OWNER app").await;
    let billing = fixture.production.connect_to("billing").await.unwrap();
    billing.batch_execute(SHOP_SCHEMA).await.unwrap();
    let config = &mut fixture.builder.config;
    let source_url = config.source_url.as_ref().map(|url| url.replace("/shop", "/billing"));
    let named = DatabaseConfig { name: Some("billing".into()), source_url, ..config.clone() };
    config.named_databases.insert("billing".into(), named);
    let image = fixture.open_image(&fixture.builder.create_snapshot().await.unwrap()).await;
    let executor = start_on_snapshot(&fixture, image).await;
    let billing = connect_to(&executor.sandbox, "database.addresses", "billing").await;
    billing.batch_execute("UPDATE items SET stock = 5 WHERE id = 1").await.unwrap();
    let RowChange { table, new_values: values, .. } = executor.take_rows().await.remove(0);
    assert_eq!(table.schema, "billing:public");
    executor.reset_to(0).await;
    assert_eq!(query_text(&billing, STOCK_QUERY).await, "10");
    let patch = vec![PatchOperation::Upsert { table, values }];
    executor.branch.reset(&BranchSpec { patch, ..BranchSpec::default() }).await.unwrap();
    assert_eq!(query_text(&billing, STOCK_QUERY).await, "5");
    assert_eq!(executor.query(STOCK_QUERY).await, "10");
}

#[tokio::test]
async fn a_branch_has_the_given_view_keys_and_time_and_reports_its_reads() {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    let server = fixture.start_server(Source::Shared).await;
    let scripts = [
        "UPDATE items SET stock = 11 WHERE id = 1",
        "INSERT INTO orders VALUES (41, 1)",
        "TRUNCATE visits",
        "UPDATE items SET stock = 12 WHERE id = 1",
    ];
    fixture.commit_scripts(&server, &scripts).await;
    let executor = fixture.start_executor(&server).await;
    let table =
        server.read_history(|it| it.get_transaction(1).unwrap().changes[0].row.table.clone());
    let to_key = |column| GeneratedKey { table: table.clone(), column, values: vec![50, 42] };
    let spec = BranchSpec {
        state: 4,
        early_view: Some((0, 1)),
        generated_keys: [0, 1].map(to_key).into(),
        ..BranchSpec::default()
    };
    executor.branch.reset(&spec).await.unwrap();
    executor.branch.set_time(Timestamp(0) + Duration::from_secs(1_700_000_000));
    assert_eq!(
        [executor.query(STOCK_QUERY).await, executor.query(STOCK_QUERY).await],
        ["10", "12"]
    );
    assert_eq!(executor.query("SELECT extract(epoch FROM now())::int8").await, "1700000000");
    let insert = "BEGIN; INSERT INTO orders (item_id) VALUES (1), (1), (1) RETURNING least(id, 99)";
    assert_eq!(executor.query(insert).await, "50\n42\n99");
    assert!(executor.branch.has_open_write());
    assert_eq!(executor.take_rows().await, []);
    executor.query("COMMIT").await;
    assert!(!executor.branch.has_open_write());
    let commits = executor.branch.take_commits().await.unwrap();
    assert!(commits.transactions[0].iter().all(|row| row.table.columns[0].is_sequence_value));
    assert_eq!((commits.drawn_sequence_count, commits.statement_count), (1, 3));

    executor.reset_to(2).await;
    assert_eq!(executor.query(STOCK_QUERY).await, "11");
    let commits = executor.branch.take_commits().await.unwrap();
    assert_eq!(commits.unchanged_states, 1..=3);
    assert_eq!(Vec::from_iter(commits.read_tables.iter().map(|table| &table.name)), ["items"]);
    for (state, expected_count) in [(2, "2"), (3, "0")] {
        executor.reset_to(state).await;
        assert_eq!(executor.query("SELECT count(*) FROM visits").await, expected_count);
    }
}

#[tokio::test]
async fn a_private_database_executes_what_a_branch_reports_as_unsupported() {
    let fixture = StateFixture::create(SHOP_SCHEMA).await;
    let server = fixture.start_server(Source::Shared).await;
    let (executor, ddl) = (fixture.start_executor(&server).await, "CREATE TABLE carts ()");
    executor.client.batch_execute(ddl).await.unwrap_err();
    assert_contains(&executor.branch.take_commits().await.unwrap().unsupported.unwrap(), "CREATE");

    let sandbox = Sandbox::create(fixture.sandbox_spec.clone()).await.unwrap().0;
    let branch = server.to_private().open_branch(&sandbox).await.unwrap();
    branch.reset(&BranchSpec::default()).await.unwrap();
    connect_in_sandbox(&sandbox, "app").await.unwrap().batch_execute(ddl).await.unwrap();
    assert_eq!(branch.take_commits().await.unwrap().schema_changes, ["CREATE TABLE public.carts"]);
    let result = branch.reset(&BranchSpec::default()).await;
    assert!(matches!(result, Err(StateError::Irreversible(_))), "{result:?}");
}

#[tokio::test]
async fn a_transaction_that_outlasts_a_reset_is_reported_as_stale_once() {
    let fixture = StateFixture::create(SHOP_SCHEMA).await;
    let executor = fixture.start_executor(&fixture.start_server(Source::Shared).await).await;
    executor.query("BEGIN; DELETE FROM visits").await;
    for is_stale in [true, false] {
        executor.reset_to(0).await;
        let result = executor.client.batch_execute("COMMIT").await;
        let commits = executor.branch.take_commits().await.unwrap();
        assert_eq!([result.is_err(), commits.has_stale_transaction], [is_stale; 2]);
    }
}

#[tokio::test]
async fn a_starting_service_keeps_its_state_while_the_horizon_advances() {
    let mut fixture = StateFixture::create(SHOP_SCHEMA).await;
    let server = fixture.start_server(Source::Shared).await;
    let (starting, running) =
        (fixture.start_executor(&server).await, fixture.start_executor(&server).await);
    running.reset_to(0).await;
    fixture.commit_scripts(&server, &["UPDATE items SET stock = 11"]).await;
    let _hold = server.hold_history(get_time()).unwrap();
    wait_for_first_state(&server, 1).await;
    // The applier sets the horizon before it applies this.
    fixture.commit_scripts(&server, &["UPDATE items SET stock = 12"]).await;
    fixture.start_executor(&server).await.reset_to(2).await;
    assert_eq!(starting.query(STOCK_QUERY).await, "10");
    starting.reset_to(2).await;
    fixture.commit_scripts(&server, &["UPDATE items SET stock = 13"]).await;
    starting.reset_to(3).await;
    running.client.batch_execute(STOCK_QUERY).await.unwrap_err();
    assert_contains(&running.branch.take_commits().await.unwrap().view_error.unwrap(), "horizon");
}

#[tokio::test]
async fn a_sandboxed_client_verifies_tls_and_its_backend_keeps_only_its_sandbox_busy() {
    let fixture = StateFixture::create(SHOP_SCHEMA).await;
    let server = fixture.start_server(Source::Shared).await;
    let (executor, neighbor) =
        (fixture.start_executor(&server).await, fixture.start_executor(&server).await);
    let psql = find_system_programs().get_path("psql");
    let options =
        "host=db.shop.test port=6432 user=app dbname=shop password=any sslmode=verify-full";
    let options = format!("{options} sslrootcert={}", shadowtee_sandbox::CA_CERTIFICATE_PATH);
    let script = "DO $$ BEGIN WHILE (SELECT stock FROM items WHERE id = 2) > 0 LOOP END LOOP;
        UPDATE items SET stock = 77 WHERE id = 1; END $$";
    let command = [psql.to_str().unwrap(), &options, "-c", script].map(String::from).into();
    let process = executor.sandbox.spawn_process(ProcessSpec { command, ..Default::default() });
    let mut process = process.await.unwrap();
    if executor.sandbox.wait_until_idle(Duration::from_secs(2)).await {
        let mut output = String::new();
        process.kill().await.unwrap();
        process.take_stderr().unwrap().read_to_string(&mut output).await.unwrap();
        panic!("the sandbox is idle: {output}");
    }
    assert!(neighbor.sandbox.wait_until_idle(Duration::from_secs(60)).await);
    executor.query("UPDATE items SET stock = 0 WHERE id = 2").await;
    assert!(executor.sandbox.wait_until_idle(Duration::from_secs(60)).await);
    assert_eq!(executor.take_rows().await.len(), 2);

    let replica = connect_to(&executor.sandbox, REPLICA_KEY, "shop").await;
    assert_eq!(query_text(&replica, STOCK_QUERY).await, "77");
    let error = replica.batch_execute("DELETE FROM visits").await.unwrap_err();
    assert_eq!(error.code(), Some(&SqlState::READ_ONLY_SQL_TRANSACTION));
}

#[tokio::test]
async fn the_self_test_passes_on_both_releases() {
    let (sandbox, directory) = (create_sandbox().await, tempfile::tempdir().unwrap());
    for programs in [find_system_programs(), find_newest_programs()] {
        let result =
            check_branch_support(&sandbox, &programs, &directory.path().join("test")).await;
        assert_eq!(result, Ok(()));
    }
}
