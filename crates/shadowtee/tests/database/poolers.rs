//! Snapshots through PgBouncer.

use std::process::Stdio;

use shadowtee_database::get_file_owner;
use shadowtee_snapshot::{Generator, Source};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio_postgres::NoTls;

use crate::fixture::*;
use crate::production::PASSWORD;
use crate::production_conflicts::{CONFLICT_SCHEMA, check_dump_yields_locks};

/// Points `database.source_url` at a new PgBouncer with `settings`.
async fn start_pooler(fixture: &mut Fixture, settings: &str) -> (Child, TempDir) {
    let (directory, owner) = (TempDir::new_in("/tmp").unwrap(), get_file_owner());
    std::os::unix::fs::chown(directory.path(), Some(owner.uid), None).unwrap();
    let (address, server) = (allocate_address(), fixture.production.address);
    let config = format!(
        "[databases]\nshop = host={} port={}\n[pgbouncer]\nlisten_addr = {}\nlisten_port = {}\n\
         unix_socket_dir =\nauth_type = md5\nauth_file = users\n{settings}\n",
        server.ip(),
        server.port(),
        address.ip(),
        address.port(),
    );
    std::fs::write(directory.path().join("config"), config).unwrap();
    std::fs::write(directory.path().join("users"), format!("\"reader\" \"{PASSWORD}\"")).unwrap();
    let mut command = Command::new("setpriv");
    command.args([format!("--reuid={}", owner.uid), format!("--regid={}", owner.gid)]);
    command.args(["--clear-groups", "--pdeathsig=KILL", "/usr/sbin/pgbouncer", "config"]);
    let child =
        command.current_dir(&directory).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    wait_until_ok(async || {
        std::net::TcpStream::connect(address).map_err(|error| error.to_string())
    })
    .await;
    fixture.builder.config.source_url =
        Some(format!("postgresql://reader:{PASSWORD}@{address}/shop"));
    (child, directory)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_session_pooler_gives_the_same_rows_and_a_transaction_pooler_is_refused() {
    let script = "ALTER DATABASE shop SET datestyle = 'SQL, DMY';
        SET ROLE app; CREATE TABLE items (day date PRIMARY KEY); INSERT INTO items VALUES ('2026-02-03')";
    let mut fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    fixture.production.set_parameter("max_slot_wal_keep_size", "1GB").await;
    for settings in ["", "ignore_startup_parameters = options"] {
        let pooler = start_pooler(&mut fixture, &format!("pool_mode = session\n{settings}")).await;
        let mut generator = Generator::start(fixture.builder.clone()).await.unwrap();
        let shadow = fixture.start_shadow_on(&generator.create_snapshot().await.unwrap()).await;
        assert_eq!(shadow.query("SELECT day = '2026-02-03' FROM items").await, "t");
        let client = Source::new(&fixture.builder.config).unwrap().connect().await.unwrap();
        assert_eq!(query_text(&client, "SHOW transaction_read_only").await, "on");
        drop(pooler);

        // A parameter that was set there would stay on a connection of another client.
        let _pooler =
            start_pooler(&mut fixture, &format!("pool_mode = transaction\n{settings}")).await;
        let error = fixture.builder.create_snapshot().await.unwrap_err();
        assert_contains(&error.to_string(), "transaction pooler");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_yields_its_locks_through_a_pooler_that_extends_its_application_name() {
    let mut fixture = Fixture::create(CONFLICT_SCHEMA, KEEP_ALL_POLICY).await;
    let settings = "pool_mode = session\napplication_name_add_host = 1";
    let _pooler = start_pooler(&mut fixture, settings).await;
    check_dump_yields_locks(&fixture).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pooler_that_would_give_the_parameters_to_other_clients_is_refused() {
    let mut fixture = Fixture::create("", "").await;
    for (settings, expected) in [
        ("pool_mode = transaction\nserver_round_robin = 1", "transaction pooler"),
        ("pool_mode = session\nserver_reset_query =", "does not reset"),
    ] {
        let _pooler = start_pooler(&mut fixture, settings).await;
        // This leaves two connections in the pool.
        let url = fixture.builder.config.source_url.as_ref().unwrap();
        let mut clients = Vec::new();
        for _ in 0..2 {
            let (client, connection) = tokio_postgres::connect(url, NoTls).await.unwrap();
            tokio::spawn(connection);
            client.batch_execute("BEGIN").await.unwrap();
            clients.push(client);
        }
        for client in clients {
            client.batch_execute("COMMIT").await.unwrap();
        }
        let result = Source::new(&fixture.builder.config).unwrap().connect().await;
        assert_contains(&result.unwrap_err().to_string(), expected);
    }
}
