//! A shadow database on the sandbox's virtual clock, and under its idle detection.

use std::time::{Duration, UNIX_EPOCH};

use shadowtee_config::OverlayBackend;
use shadowtee_database::ShadowDatabase;
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use shadowtee_testing::TIMEOUT;

use crate::fixture::*;

async fn start_shadow_on_virtual_clock() -> (Fixture, Shadow) {
    let script = "SET ROLE app; CREATE TABLE orders (id serial PRIMARY KEY)";
    let mut fixture = Fixture::create(script, KEEP_ALL_POLICY).await;
    fixture.builder.config.overlay_backend = Some(OverlayBackend::Fuse);
    let image = fixture.open_image(&fixture.builder.create_snapshot().await.unwrap()).await;
    let spec = SandboxSpec {
        helper_program: BINARY.into(),
        store_addresses: fixture.builder.config.list_addresses(),
        clock_start: Some(UNIX_EPOCH + Duration::from_secs(1_000_000_000)),
        ..SandboxSpec::default()
    };
    let (sandbox, _) = Sandbox::create(spec).await.unwrap();
    let directory = fixture.directory.path().join("shadow");
    let database = ShadowDatabase::start(&sandbox, &image, &directory).await.unwrap();
    (fixture, Shadow { database, sandbox, directory })
}

#[tokio::test]
async fn postgres_follows_the_clock_and_its_background_processes_become_idle() {
    let (_fixture, shadow) = start_shadow_on_virtual_clock().await;
    let _change_stream = shadow.database.get_first_database().open_change_stream().await.unwrap();
    let client = shadow.connect().await;
    for seconds in [1_000_000_060, 4_000_000_000, 900_000_000] {
        let time = UNIX_EPOCH + Duration::from_secs(seconds);
        shadow.sandbox.set_clock(time, Some(time));
        let query = "INSERT INTO orders DEFAULT VALUES RETURNING extract(epoch FROM now())";
        assert_eq!(query_text(&client, query).await, format!("{seconds}.000000"));
        assert!(shadow.sandbox.wait_until_idle(TIMEOUT).await);
    }
}

#[tokio::test]
async fn a_backend_that_waits_for_the_overlay_is_not_idle() {
    let (_fixture, shadow) = start_shadow_on_virtual_clock().await;
    let (client, observer) = (shadow.connect().await, shadow.connect().await);
    // Each iteration creates and removes files, and never waits for anything else.
    let statement = "DO $$ BEGIN LOOP TRUNCATE orders; COMMIT; END LOOP; END $$";
    let task = tokio::spawn(async move { client.batch_execute(statement).await });
    let find_backend = "FROM pg_stat_activity WHERE state = 'active' AND query LIKE 'DO %'";
    while query_text(&observer, &format!("SELECT pid {find_backend}")).await.is_empty() {
        assert!(!task.is_finished(), "{:?}", task.await);
    }
    assert!(!shadow.sandbox.wait_until_idle(Duration::from_secs(3)).await);
    query_text(&observer, &format!("SELECT pg_cancel_backend(pid) {find_backend}")).await;
    task.await.unwrap().unwrap_err();
    assert!(shadow.sandbox.wait_until_idle(TIMEOUT).await);
}
