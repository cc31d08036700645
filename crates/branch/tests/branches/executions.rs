//! Reported transactions, resets and limits.

use bytes::Bytes;
use futures::SinkExt;
use shadowtee_branch::{Change, FallbackReason};
use shadowtee_capture::RowOperation;

use crate::server::{ITEMS, execute, get_fallback_reason, get_oid, try_execute, with_each_release};

#[tokio::test]
async fn a_change_has_the_columns_of_the_partition_root() {
    let schema =
        "CREATE TABLE events (id int, dropped int, is_sent bool, note text) PARTITION BY LIST (id);
        ALTER TABLE events DROP dropped;
        CREATE TABLE other_events (note text, is_sent bool, id int);
        ALTER TABLE events ATTACH PARTITION other_events DEFAULT;
        INSERT INTO events VALUES (1, false, NULL);
        ALTER TABLE events ADD added int DEFAULT 7";
    with_each_release(schema, async |server| {
        let (mut branch, service) = server.open_branch(0).await;
        execute(&service, "UPDATE other_events SET is_sent = true, note = 't'").await;
        let to_row = |values: [Option<&str>; 4]| values.map(|value| value.map(String::from)).into();
        let expected = Change {
            table_id: get_oid(&service, "events").await,
            partition_id: Some(get_oid(&service, "other_events").await),
            operation: RowOperation::Update,
            old_values: to_row([Some("1"), Some("false"), None, Some("7")]),
            new_values: to_row(["1", "true", "t", "7"].map(Some)),
        };
        assert_eq!(branch.get_summary().read_table_ids, [expected.table_id]);
        assert_eq!(branch.read_transactions().await.unwrap()[0].changes, [expected]);
    })
    .await;
}

#[tokio::test]
async fn transactions_are_reported_once_in_commit_order_without_the_patch() {
    with_each_release(ITEMS, async |server| {
        let (mut branch, service) = server.open_branch(0).await;
        let second_service = server.connect_service(0).await;
        execute(branch.get_client(), "INSERT INTO items VALUES (3)").await;
        execute(&service, "SELECT FROM items FOR UPDATE").await;
        assert!(!branch.has_unread_commits() && !branch.has_open_write_transaction());
        execute(&service, "BEGIN; INSERT INTO items VALUES (4)").await;
        assert!(!branch.has_unread_commits() && branch.has_open_write_transaction());
        let mut copy =
            Box::pin(second_service.copy_in("COPY items (id) FROM STDIN").await.unwrap());
        copy.send(Bytes::from("5\n6\n")).await.unwrap();
        copy.close().await.unwrap();
        let mut read_ids =
            async || {
                let transactions = branch.read_transactions().await.unwrap();
                let get_id = |change: Change| change.new_values[0].clone().unwrap();
                Vec::from_iter(transactions.into_iter().map(|transaction| {
                    String::from_iter(transaction.changes.into_iter().map(get_id))
                }))
            };
        assert_eq!(read_ids().await, ["56"]);
        execute(&second_service, "INSERT INTO items VALUES (7)").await;
        execute(&service, "SAVEPOINT s; INSERT INTO items VALUES (8); ROLLBACK TO s; COMMIT").await;
        assert_eq!(read_ids().await, ["7", "4"]);
        assert!(read_ids().await.is_empty());
        assert_eq!(execute(&service, "SELECT id FROM items ORDER BY id").await, "1 2 3 4 5 6 7");
    })
    .await;
}

#[tokio::test]
async fn an_open_transaction_carries_nothing_across_a_reset() {
    with_each_release(ITEMS, async |server| {
        let (mut branch, service) = server.open_branch(0).await;
        let second_service = server.connect_service(0).await;
        let query = "SELECT sum(amount) FROM items";
        assert_eq!(execute(&service, &format!("BEGIN; {query}")).await, "30");
        let state = server.apply("UPDATE items SET amount = 1").await;
        branch.reset(state.into()).await.unwrap();
        assert_eq!(execute(&service, &format!("{query}; COMMIT")).await, "2");
        for (beginning, continuation) in [
            ("BEGIN; UPDATE items SET amount = 5", "COMMIT"),
            ("BEGIN; SELECT FROM items FOR UPDATE", query),
            ("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE items", query),
            ("BEGIN; DECLARE rows CURSOR FOR TABLE items", "FETCH rows"),
        ] {
            execute(&service, beginning).await;
            branch.reset(state.into()).await.unwrap();
            assert!(!branch.has_open_write_transaction());
            execute(&second_service, "SELECT FROM items FOR UPDATE NOWAIT").await;
            assert_eq!(try_execute(&service, continuation).await, "ERROR 0A000", "{beginning}");
            execute(&service, "ROLLBACK").await;
            assert_eq!(get_fallback_reason(&branch), Some(FallbackReason::OpenTransaction));
            assert!(!branch.has_unread_commits() && !branch.has_open_write_transaction());
            assert_eq!(execute(&service, query).await, "2");
        }
    })
    .await;
}

#[tokio::test]
async fn discarded_rows_free_their_space_without_the_horizon() {
    with_each_release(ITEMS, async |server| {
        let state = server.apply("").await;
        let (mut branch, service) = server.open_branch(0).await;
        let mut sizes = Vec::new();
        for _ in 0..12 {
            execute(&service, "INSERT INTO items SELECT generate_series(3, 2000)").await;
            branch.reset(state.into()).await.unwrap();
            execute(&server.applier, "VACUUM items").await;
            let size = execute(&server.applier, "SELECT pg_relation_size('items')").await;
            sizes.push(size.parse::<u64>().unwrap());
        }
        assert!(sizes[11] <= 3 * sizes[0], "{sizes:?}");
    })
    .await;
}

#[tokio::test]
async fn the_log_holds_500_000_entries() {
    with_each_release("CREATE UNLOGGED TABLE numbers (number int)", async |server| {
        let (mut branch, service) = server.open_branch(0).await;
        execute(&service, "INSERT INTO numbers SELECT generate_series(1, 499999)").await;
        assert_eq!(try_execute(&service, "INSERT INTO numbers VALUES (0)").await, "ERROR 0A000");
        assert_eq!(get_fallback_reason(&branch), Some(FallbackReason::LimitExceeded));
        branch.reset(server.apply("").await.into()).await.unwrap();
        assert_eq!(execute(&service, "INSERT INTO numbers VALUES (0); TABLE numbers").await, "0");
    })
    .await;
}
