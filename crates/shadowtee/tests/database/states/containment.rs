//! Executors that share a server cannot reach each other, or anything through that server.

use std::path::Path;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use shadowtee_database::ADMIN_ROLE;
use shadowtee_sandbox::ProcessSpec;
use shadowtee_state::StateError;

use super::*;

/// Returns the host's process ID for the postmaster of the server in `directory`.
async fn find_postmaster(directory: &Path) -> i32 {
    let socket = tokio::net::UnixStream::connect(directory.join("shared/socket/.s.PGSQL.6432"));
    socket.await.unwrap().peer_cred().unwrap().pid().unwrap()
}

#[tokio::test]
async fn a_superuser_can_neither_read_nor_change_another_branch() {
    let script = format!("{SHOP_SCHEMA}; RESET ROLE; ALTER ROLE app SUPERUSER CONNECTION LIMIT 1");
    let fixture = StateFixture::create(&script).await;
    let server = fixture.start_server(Source::Shared).await;
    let (executor, neighbor) =
        (fixture.start_executor(&server).await, fixture.start_executor(&server).await);
    neighbor.query("UPDATE items SET note = 'canary'; SELECT pg_advisory_lock(1)").await;
    let neighbor_id = neighbor.query("SELECT pg_backend_pid() /* canary */").await;
    let reads = "SELECT note FROM items; SELECT query FROM pg_stat_activity";
    assert!(!executor.query(reads).await.contains("canary"));
    assert_eq!(executor.query("SELECT pg_try_advisory_lock(1)").await, "t");
    executor.query("DELETE FROM items").await;
    for statement in [
        "TRUNCATE visits",
        "DROP TABLE visits",
        "LOCK visits",
        "ALTER ROLE app SET default_transaction_read_only = on",
        "ALTER SYSTEM SET default_transaction_read_only = on",
        "UPDATE pg_class SET relam = 2 WHERE relname = 'items'",
        "SELECT shadowtee_branch.mark_state()",
        "SELECT shadowtee_branch.set_horizon(1000000)",
        "COPY visits FROM PROGRAM 'true'",
        "SELECT pg_read_binary_file(pg_relation_filepath('items'))",
        &format!("SELECT pg_terminate_backend({neighbor_id})"),
    ] {
        assert!(executor.client.batch_execute(statement).await.is_err(), "{statement}");
    }
    assert!(connect_in_sandbox(&executor.sandbox, ADMIN_ROLE).await.is_err());
    assert_eq!(neighbor.query("SELECT note FROM items").await, "canary\ncanary");
    assert_eq!(neighbor.take_rows().await.len(), 2);

    // A connection that outlives its branch shares none with a later executor.
    let Executor { branch, client, .. } = neighbor;
    drop(branch);
    let successor = fixture.start_executor(&server).await;
    client.batch_execute("DELETE FROM items").await.unwrap();
    assert_eq!(successor.query("SELECT note FROM items ORDER BY id").await, "soup\nbread");
}

#[tokio::test]
async fn no_key_lock_sequence_notification_or_file_connects_two_executors() {
    let fixture = StateFixture::create(SHOP_SCHEMA).await;
    let spec = fixture.create_spec();
    let server = StateServer::start(spec.clone()).await.unwrap();
    let executors = [fixture.start_executor(&server).await, fixture.start_executor(&server).await];
    // The first transaction is still open while the second takes the same key and locks.
    let mut order_ids = Vec::new();
    for (index, executor) in executors.iter().enumerate() {
        let script = format!(
            "BEGIN; SET lock_timeout = '10s'; INSERT INTO items VALUES (3, {index});
             UPDATE items SET stock = {index} WHERE id = 1; NOTIFY restocked, '{index}';
             INSERT INTO orders VALUES (DEFAULT, 3) RETURNING id"
        );
        order_ids.push(executor.query(&script).await);
    }
    assert_eq!(order_ids[0], order_ids[1]);
    for (index, executor) in executors.iter().enumerate() {
        let query = "COMMIT; SELECT stock FROM items ORDER BY id; SELECT count(*) FROM orders";
        assert_eq!(executor.query(query).await, format!("{index}\n20\n{index}\n1"));
        let commits = executor.branch.take_commits().await.unwrap();
        let payloads = Vec::from_iter(commits.events.into_iter().map(|event| event.payload));
        assert_eq!(
            (commits.transactions.concat().len(), payloads),
            (3, vec![Some(index.to_string())])
        );
    }
    executors[0].reset_to(0).await;
    assert_eq!(executors[1].query(STOCK_QUERY).await, "1");

    // A sandboxed process sees neither the server's socket and shared memory nor its processes.
    let script = "test -e /usr/bin && ! test -e \"$0\" && ! test -e /postgresql \
        && ! grep -qs ^postgres /proc/[0-9]*/comm";
    let files = std::fs::read_dir(spec.directory.join("library")).unwrap();
    assert!(files.map(|file| file.unwrap().metadata().unwrap().len()).all(|size| size < 1 << 30));
    let command = ["sh", "-c", script, spec.directory.to_str().unwrap()].map(String::from).into();
    let process = executors[0].sandbox.spawn_process(ProcessSpec { command, ..Default::default() });
    assert!(process.await.unwrap().wait().await.unwrap().success());
}

#[tokio::test]
async fn the_server_has_no_route_out_and_its_last_handle_removes_it() {
    let fixture = StateFixture::create(SHOP_SCHEMA).await;
    let spec = fixture.create_spec();
    let server = StateServer::start(spec.clone()).await.unwrap();
    let process = Path::new("/proc").join(find_postmaster(&spec.directory).await.to_string());
    let read_namespace = |process: &Path| process.join("ns/net").read_link().unwrap();
    assert_ne!(read_namespace(&process), read_namespace("/proc/self".as_ref()));
    let devices = std::fs::read_to_string(process.join("net/dev")).unwrap();
    let names = devices.lines().filter_map(|line| Some(line.split_once(':')?.0.trim()));
    assert_eq!(Vec::from_iter(names), ["lo"]);

    let executor = fixture.start_executor(&server).await;
    drop(server);
    assert_eq!(executor.query(STOCK_QUERY).await, "10");
    drop(executor);
    wait_until_ok(async || match spec.directory.exists() || process.join("exe").exists() {
        true => Err("the server or its directory exists".into()),
        false => Ok(()),
    })
    .await;
}

#[tokio::test]
async fn a_health_check_waits_for_a_stalled_server_unless_a_recent_one_has_connected() {
    let fixture = StateFixture::create(SHOP_SCHEMA).await;
    let spec = fixture.create_spec();
    let server = StateServer::start(spec.clone()).await.unwrap();
    assert_eq!(server.confirm_health(Duration::MAX).await, Ok(()));
    let postmaster = Pid::from_raw(find_postmaster(&spec.directory).await).unwrap();
    kill_process(postmaster, Signal::STOP).unwrap();
    assert_eq!(server.confirm_health(Duration::MAX).await, Ok(()));
    let mut check = std::pin::pin!(server.confirm_health(Duration::ZERO));
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut check).await.is_err());
    kill_process(postmaster, Signal::CONT).unwrap();
    assert_eq!(check.await, Ok(()));
}

#[tokio::test]
async fn a_killed_process_fails_the_server_and_every_branch() {
    let fixture = StateFixture::create(SHOP_SCHEMA).await;
    for kills_postmaster in [true, false] {
        let spec = fixture.create_spec();
        let server = StateServer::start(spec.clone()).await.unwrap();
        let executor = fixture.start_executor(&server).await;
        assert_eq!(server.confirm_health(Duration::MAX).await, Ok(()));
        let mut process_id = find_postmaster(&spec.directory).await;
        if !kills_postmaster {
            let path = format!("/proc/{process_id}/task/{process_id}/children");
            let children = std::fs::read_to_string(path).unwrap();
            process_id = children.split(' ').next().unwrap().parse().unwrap();
        }
        kill_process(Pid::from_raw(process_id).unwrap(), Signal::KILL).unwrap();
        while executor.client.batch_execute(STOCK_QUERY).await.is_ok() {}
        assert!(matches!(server.confirm_health(Duration::MAX).await, Err(StateError::Failed(_))));
        assert!(matches!(executor.branch.take_commits().await, Err(StateError::Failed(_))));
        let result = executor.branch.reset(&BranchSpec::default()).await;
        assert!(matches!(result, Err(StateError::Failed(_))), "{result:?}");
        assert!(executor.sandbox.wait_until_idle(Duration::from_secs(60)).await);
    }
}
