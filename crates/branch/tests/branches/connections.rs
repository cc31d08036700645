//! The assignment of connections, their activity, and waits between them.

use rustix::process::{Pid, Signal, kill_process};
use shadowtee_branch::FallbackReason;
use shadowtee_testing::wait_until_ok;
use tokio::join;
use tokio_postgres::NoTls;

use crate::server::{
    ITEMS, Server, connect, execute, get_fallback_reason, start_session, try_execute,
    with_each_release,
};

async fn wait_for(description: &str, is_satisfied: impl AsyncFn() -> bool) {
    wait_until_ok(async || is_satisfied().await.then_some(()).ok_or(description.into())).await;
}

async fn wait_for_lock(server: &Server, condition: &str) {
    let query = format!("SELECT count(*) FROM pg_locks WHERE {condition}");
    wait_for(condition, async || execute(&server.applier, &query).await != "0").await;
}

#[tokio::test]
async fn a_statement_continues_after_the_commit_that_it_waited_for() {
    with_each_release(ITEMS, async |server| {
        let state = server.apply("").await;
        let (mut branch, holder) = server.open_branch(0).await;
        let waiter = server.connect_service(0).await;
        let increment = "UPDATE items SET amount = amount + 1 WHERE id = 1 RETURNING amount";
        let upsert = "INSERT INTO items VALUES (3, 1) ON CONFLICT (id)
            DO UPDATE SET amount = items.amount + 1 RETURNING amount";
        for (first_statement, second_statement, expected) in [
            (increment, increment, "12"),
            (increment, "SELECT id FROM items WHERE amount = 10 FOR UPDATE", ""),
            ("SELECT FROM items FOR SHARE", increment, "11"),
            ("DELETE FROM items", increment, ""),
            (upsert, upsert, "2"),
            (upsert, "INSERT INTO items VALUES (3)", "ERROR 23505"),
            ("SELECT pg_advisory_xact_lock(1)", "SELECT 1 FROM pg_advisory_xact_lock(1)", "1"),
        ] {
            branch.reset(state.into()).await.unwrap();
            execute(&holder, &format!("BEGIN; {first_statement}")).await;
            let (result, _) = join!(try_execute(&waiter, second_statement), async {
                wait_for_lock(server, "NOT granted").await;
                wait_for("idle backends", async || !server.extension.has_busy_backend(0)).await;
                execute(&holder, "COMMIT").await
            });
            assert_eq!(result, expected, "{first_statement}; {second_statement}");
        }
        execute(&holder, "BEGIN; DELETE FROM items WHERE id = 1").await;
        execute(&waiter, "BEGIN; DELETE FROM items WHERE id = 2").await;
        let deletion = "DELETE FROM items";
        let results = join!(try_execute(&holder, deletion), try_execute(&waiter, deletion));
        assert_eq!(results.0 + &results.1, "ERROR 40P01");
    })
    .await;
}

#[tokio::test]
async fn concurrent_upserts_lose_no_update() {
    with_each_release(ITEMS, async |server| {
        let (mut branch, service) = server.open_branch(0).await;
        let statement = "DO $$ BEGIN FOR key IN 3..1002 LOOP
            INSERT INTO items VALUES (key, 1) ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1;
            COMMIT;
            UPDATE items SET amount = amount + 1 WHERE id = key;
            COMMIT;
        END LOOP; END $$";
        let run_client = async |_| execute(&server.connect_service(0).await, statement).await;
        futures::future::join_all((0..4).map(run_client)).await;
        let query = "SELECT count(*), min(amount), max(amount) FROM items WHERE id > 2";
        assert_eq!(execute(&service, query).await, "1000,8,8");
        let transactions = branch.read_transactions().await.unwrap();
        assert_eq!(transactions.iter().filter(|transaction| transaction.changes.len() == 1).count(), 8000);
    })
    .await;
}

#[tokio::test]
async fn a_unique_check_waits_for_a_speculative_tuple_only_until_it_is_cancelled() {
    // The upsert stops at lock 1 before it inserts its key, and at lock 2 afterwards.
    let schema =
        "CREATE FUNCTION wait_for(key int, amount int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS
        'BEGIN IF amount = 100 THEN PERFORM pg_advisory_xact_lock(key); END IF; RETURN amount; END';
        CREATE TABLE items (id int, amount int);
        CREATE INDEX ON items (wait_for(1, amount));
        CREATE UNIQUE INDEX ON items (id);
        CREATE INDEX ON items (wait_for(2, amount))";
    with_each_release(schema, async |server| {
        let (_branch, service) = server.open_branch(0).await;
        let [upserter, updater] =
            [server.connect_service(0).await, server.connect_service(0).await];
        execute(&service, "SELECT pg_advisory_lock(1), pg_advisory_lock(2)").await;
        let upsert = "INSERT INTO items VALUES (1, 100) ON CONFLICT (id)
            DO UPDATE SET amount = items.amount + 100 RETURNING amount";
        let (upserted_amount, updated_amount) = join!(try_execute(&upserter, upsert), async {
            wait_for_lock(server, "NOT granted").await;
            execute(&service, "INSERT INTO items VALUES (1, 1)").await;
            execute(&service, "SELECT pg_advisory_unlock(1)").await;
            wait_for_lock(server, "NOT granted AND objid = 2").await;
            let update = "UPDATE items SET amount = amount + 10 RETURNING amount";
            let (amount, _) = join!(try_execute(&updater, update), async {
                wait_for_lock(server, "NOT granted AND locktype <> 'advisory'").await;
                wait_for("idle backends", async || !server.extension.has_busy_backend(0)).await;
                execute(&service, "SELECT pg_advisory_unlock(2)").await
            });
            amount
        });
        assert_eq!([updated_amount, upserted_amount], ["11", "111"]);
    })
    .await;
}

#[tokio::test]
async fn an_endless_statement_ends_with_its_connection() {
    with_each_release(ITEMS, async |server| {
        let _branch = server.open_branch(0).await;
        let stream = server.attach_stream(0, false).await;
        let (client, connection) = server.config.connect_raw(stream, NoTls).await.unwrap();
        let endless_loop = "DO $$ BEGIN PERFORM pg_advisory_lock(1); LOOP END LOOP; END $$";
        tokio::select! {
            _ = connection => panic!("the server has closed the connection"),
            result = try_execute(&client, endless_loop) => panic!("the loop ended with {result}"),
            () = wait_for_lock(server, "locktype = 'advisory'") => {}
        }
        wait_for("idle backends", async || !server.extension.has_busy_backend(0)).await;
    })
    .await;
}

#[tokio::test]
async fn a_new_partition_is_refused_without_waiting_for_another_branch() {
    let schema = "CREATE TABLE events (day int) PARTITION BY LIST (day);
        CREATE TABLE events_1 PARTITION OF events FOR VALUES IN (1)";
    with_each_release(schema, async |server| {
        let (branch, service) = server.open_branch(0).await;
        let (_other_branch, other_service) = server.open_branch(1).await;
        execute(&other_service, "BEGIN; TABLE events").await;
        execute(&service, "SET lock_timeout = '10s'").await;
        let create_partition = async |prefix: &str| {
            let statement = format!("CREATE TABLE {prefix} PARTITION OF events FOR VALUES IN (2)");
            try_execute(&service, &statement).await
        };
        assert_eq!(create_partition("IF NOT EXISTS events_1").await, "");
        assert_eq!(get_fallback_reason(&branch), None);
        for prefix in ["IF NOT EXISTS events_2", "events_2", "events_1"] {
            assert_eq!(create_partition(prefix).await, "ERROR 0A000", "{prefix}");
        }
    })
    .await;
}

#[tokio::test]
async fn serializable_transactions_conflict_only_within_a_branch() {
    with_each_release(ITEMS, async |server| {
        let (branch, service) = server.open_branch(0).await;
        let (_other_branch, other_service) = server.open_branch(1).await;
        let beginning = "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE items";
        for statement in [beginning, "INSERT INTO items VALUES (3)", "COMMIT", beginning] {
            execute(&service, statement).await;
            execute(&other_service, statement).await;
        }
        assert_eq!(get_fallback_reason(&branch), None);
        assert_eq!(try_execute(&server.connect_service(0).await, beginning).await, "ERROR 0A000");
        assert_eq!(get_fallback_reason(&branch), Some(FallbackReason::SerializableOverlap));
    })
    .await;
}

#[tokio::test]
async fn a_backend_is_busy_until_its_statement_is_cancelled() {
    with_each_release(ITEMS, async |server| {
        let extension = &server.extension;
        let (_branch, service) = server.open_branch(0).await;
        let process_id: u32 = execute(&service, "SELECT pg_backend_pid()").await.parse().unwrap();
        assert_eq!(extension.list_backend_ids(0), [process_id]);
        let endless_loop = "DO $$ BEGIN PERFORM pg_advisory_lock(1); LOOP END LOOP; END $$";
        let (result, ()) = join!(try_execute(&service, endless_loop), async {
            wait_for_lock(server, "locktype = 'advisory'").await;
            assert!(extension.has_busy_backend(0) && !extension.has_busy_backend(1));
            let stream = server.attach_stream(0, false).await;
            service.cancel_token().cancel_query_raw(stream, NoTls).await.unwrap();
        });
        assert_eq!(result, "ERROR 57014");
        drop((service, server.attach_stream(0, false).await));
        wait_for("the exit of the backends", async || {
            !extension.has_busy_backend(0) && extension.list_backend_ids(0).is_empty()
        })
        .await;
    })
    .await;
}

#[tokio::test]
async fn a_replica_connection_reads_the_branch_and_cannot_write() {
    with_each_release(ITEMS, async |server| {
        let (branch, service) = server.open_branch(0).await;
        let replica = start_session(&server.config, server.attach_stream(0, true).await).await;
        execute(&service, "DELETE FROM items WHERE id = 1").await;
        assert_eq!(execute(&replica, "SELECT id, pg_is_in_recovery() FROM items").await, "2,t");
        assert_eq!(execute(&replica, "SHOW transaction_read_only").await, "on");
        for (client, expected) in [(&replica, "on"), (&service, "off")] {
            for query in ["SHOW in_hot_standby", "SELECT current_setting('in_hot_standby')"] {
                assert_eq!(execute(client, query).await, expected, "{query}");
            }
            let query = "SELECT CASE WHEN pg_is_in_recovery() THEN 'on' WHEN pg_current_wal_lsn() > '0/0' THEN 'off' END";
            assert_eq!(execute(client, query).await, expected);
        }
        for (statement, expected) in [
            ("SELECT txid_current()", "ERROR 25006"),
            ("SELECT pg_current_wal_lsn()", "ERROR 55000"),
            ("DELETE FROM items", "ERROR 25006"),
            ("SELECT pg_notify('items', '')", "ERROR 25006"),
            ("NOTIFY items", "ERROR 25006"),
            ("LISTEN items", "ERROR 25006"),
            ("BEGIN READ WRITE; DELETE FROM items", "ERROR 0A000"),
            ("BEGIN; SET transaction_read_only = off", "ERROR 0A000"),
            ("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY", "ERROR 0A000"),
        ] {
            assert_eq!(try_execute(&replica, statement).await, expected, "{statement}");
            execute(&replica, "ROLLBACK").await;
        }
        let statements = "BEGIN ISOLATION LEVEL REPEATABLE READ; SAVEPOINT a; ROLLBACK TO a; COMMIT AND CHAIN; COMMIT";
        execute(&replica, &format!("{statements}; RESET ALL; SET search_path = public")).await;
        assert_eq!(get_fallback_reason(&branch), None);
    })
    .await;
}

#[tokio::test]
async fn a_connection_uses_the_branch_of_its_database() {
    with_each_release(ITEMS, async |server| {
        execute(&server.applier, "CREATE DATABASE second").await;
        let mut config = server.config.clone();
        let second_applier = connect(config.dbname("second")).await.unwrap();
        execute(&second_applier, ITEMS).await;
        shadowtee_branch::install(&second_applier).await.unwrap();
        let query =
            "SELECT ARRAY(SELECT oid FROM pg_database WHERE NOT datistemplate ORDER BY datname)";
        let database_ids: Vec<u32> = server.applier.query_one(query, &[]).await.unwrap().get(0);
        server.extension.set_databases(&database_ids).unwrap();
        let (first_branch, _) = server.open_branch(2).await;
        let mut second_branch = server.extension.open_branch(3, &config).await.unwrap();
        second_branch.reset(server.apply("").await.into()).await.unwrap();
        let service = start_session(&config, server.attach_stream(2, false).await).await;
        execute(&service, "DELETE FROM items").await;
        assert!(second_branch.has_unread_commits() && !first_branch.has_unread_commits());

        // Branch 4 does not exist, so the extension panics.
        assert!(config.connect_raw(server.attach_stream(3, false).await, NoTls).await.is_err());
        assert_eq!(get_fallback_reason(&second_branch), Some(FallbackReason::InternalError));
        assert_eq!(execute(&second_applier, "SELECT count(*) FROM items").await, "2");
    })
    .await;
}

#[tokio::test]
async fn concurrent_pollers_never_lock_the_same_row() {
    let schema = "CREATE TABLE items (id int PRIMARY KEY, amount int);
        INSERT INTO items SELECT generate_series(1, 20000), 0";
    with_each_release(schema, async |server| {
        let (_branch, service) = server.open_branch(0).await;
        let statement = "DO $$ BEGIN FOR key IN 1..20000 LOOP
            PERFORM FROM items WHERE id = key AND amount = 0 FOR UPDATE SKIP LOCKED;
            IF FOUND THEN UPDATE items SET amount = amount + 1 WHERE id = key; END IF;
            COMMIT;
        END LOOP; END $$";
        let run_client = async |_| {
            let client = server.connect_service(0).await;
            execute(&client, "SET synchronous_commit = off").await;
            execute(&client, statement).await
        };
        futures::future::join_all((0..4).map(run_client)).await;
        assert_eq!(execute(&service, "SELECT min(amount), max(amount) FROM items").await, "1,1");
    })
    .await;
}

#[tokio::test]
async fn a_held_statement_is_idle_and_sees_the_commit_that_overtook_it() {
    with_each_release(ITEMS, async |server| {
        let (_branch, first) = server.open_branch(0).await;
        let (second, extension) = (server.connect_service(0).await, &server.extension);
        let increment = "UPDATE items SET amount = amount + 1 WHERE id = 1 RETURNING amount";
        let wait_for_statement = async |count| {
            let is_held =
                || extension.get_statement_count(0) == count && !extension.has_busy_backend(0);
            wait_for("a held statement", async || is_held()).await;
        };
        extension.set_statement_limit(0, Some(0));
        let overtaking = async {
            assert_eq!(execute(&first, increment).await, "11");
            assert_eq!(extension.get_statement_count(0), 2);
            extension.set_statement_limit(0, None);
        };
        let (_, result, ()) = join!(
            overtaking,
            async {
                wait_for_statement(1).await;
                execute(&second, increment).await
            },
            async {
                wait_for_statement(2).await;
                extension.set_statement_limit(0, Some(1));
            }
        );
        assert_eq!(result, "12");
    })
    .await;
}

#[tokio::test]
async fn a_killed_backend_is_known_before_its_client_notices() {
    with_each_release(ITEMS, async |server| {
        let (_branch, service) = server.open_branch(1).await;
        let closed_service = server.connect_service(1).await;
        drop(closed_service);
        wait_for("one backend", async || server.extension.list_backend_ids(1).len() == 1).await;
        assert!(!server.extension.has_killed_process());
        let process_id = execute(&service, "SELECT pg_backend_pid()").await.parse().unwrap();
        kill_process(Pid::from_raw(process_id).unwrap(), Signal::KILL).unwrap();
        assert!(service.batch_execute("SELECT pg_sleep(60)").await.is_err());
        assert!(server.extension.has_killed_process());
    })
    .await;
}
