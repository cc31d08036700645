//! The branch's clock, sequences, advisory locks and notifications.

use std::time::{Duration, SystemTime};

use shadowtee_branch::{FallbackReason, Notification};
use tokio::sync::mpsc;
use tokio_postgres::{AsyncMessage, NoTls};

use crate::server::{execute, get_fallback_reason, get_oid, try_execute, with_each_release};

#[tokio::test]
async fn the_clock_is_frozen_and_timeouts_still_expire() {
    with_each_release("CREATE TABLE visits (time timestamptz DEFAULT now())", async |server| {
        let (branch, service) = server.open_branch(0).await;
        let (_other_branch, other_service) = server.open_branch(1).await;
        let time = SystemTime::UNIX_EPOCH + Duration::from_secs(1_000_000_000);
        branch.set_clock(Some(time));
        let timestamp = "2001-09-09 01:46:40+00";
        for (query, expected) in [
            ("SELECT transaction_timestamp()", timestamp),
            ("SELECT statement_timestamp()", timestamp),
            ("SET jit = on; SET jit_above_cost = 0; SELECT clock_timestamp()", timestamp),
            ("SELECT 'now'::timestamptz", timestamp),
            ("INSERT INTO visits DEFAULT VALUES RETURNING time", timestamp),
            (
                "SELECT CURRENT_DATE, LOCALTIME, age(date '2001-09-01')",
                "2001-09-09,01:46:40,8 days",
            ),
            ("SELECT date 'tomorrow'", "2001-09-10"),
            ("SELECT timeofday()", "Sun Sep 09 01:46:40.000000 2001 UTC"),
            ("SET LOCAL statement_timeout = 10; SELECT pg_sleep(600)", "ERROR 57014"),
        ] {
            assert_eq!(try_execute(&service, query).await, expected, "{query}");
        }
        execute(&service, "BEGIN").await;
        branch.set_clock(Some(time + Duration::from_secs(5)));
        assert_eq!(execute(&service, "SELECT clock_timestamp() - now(); COMMIT").await, "00:00:05");
        assert_eq!(execute(&other_service, "SELECT now() > '2020-01-01'").await, "t");
        branch.set_clock(None);
        assert_eq!(execute(&service, "SELECT now() > '2020-01-01'").await, "t");
    })
    .await;
}

#[tokio::test]
async fn a_sequence_returns_supplied_values_and_then_those_of_its_position() {
    let schema = "CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (INCREMENT 10));
        CREATE ROLE clerk;
        GRANT ALL ON tickets TO clerk";
    with_each_release(schema, async |server| {
        let (mut branch, service) = server.open_branch(0).await;
        let (other_branch, other_service) = server.open_branch(1).await;
        let sequence_id = get_oid(&service, "tickets_id_seq").await;
        let draw = "SELECT nextval('tickets_id_seq')";
        assert_eq!(try_execute(&service, "SELECT lastval()").await, "ERROR 55000");
        branch.set_sequence_ranges(&[(sequence_id, 1000, 8)]).unwrap();
        branch.supply_sequence_values(sequence_id, &[7, 5]).unwrap();
        assert_eq!(execute(&service, draw).await, "7");
        let insert = "SET LOCAL ROLE clerk;
            WITH new AS (INSERT INTO tickets VALUES (DEFAULT), (DEFAULT) RETURNING id) TABLE new";
        assert_eq!(execute(&service, insert).await, "5 1000");
        assert_eq!(
            execute(&service, "SELECT currval('tickets_id_seq'), lastval()").await,
            "1000,1000"
        );
        assert_eq!(
            try_execute(&service, &format!("SET LOCAL ROLE clerk; {draw}")).await,
            "ERROR 42501"
        );
        let draws = branch.get_summary().sequence_draws;
        let draws = Vec::from_iter(draws.iter().map(|draw| (draw.value, draw.is_supplied)));
        assert_eq!(draws, [(7, true), (5, true), (1000, false)]);

        branch.supply_sequence_values(sequence_id, &[9]).unwrap();
        branch.reset(server.apply("").await.into()).await.unwrap();
        assert_eq!(execute(&service, draw).await, "1010");
        assert_eq!(execute(&service, draw).await, "1020");
        branch.set_sequence_offset(8 + 5).unwrap();
        assert_eq!(execute(&service, draw).await, "1050");
        assert_eq!(try_execute(&other_service, draw).await, "ERROR 0A000");
        assert_eq!(get_fallback_reason(&other_branch), Some(FallbackReason::SequenceExhausted));
        assert_eq!(execute(&server.applier, draw).await, "1");
    })
    .await;
}

#[tokio::test]
async fn advisory_locks_conflict_only_within_a_branch() {
    with_each_release("", async |server| {
        let (_branch, holder) = server.open_branch(0).await;
        let service = server.connect_service(0).await;
        execute(&holder, "SELECT pg_advisory_lock(-1), pg_advisory_lock_shared(1, 2)").await;
        let attempts = "SELECT pg_try_advisory_xact_lock_shared(-1), pg_try_advisory_lock(-1, -1),
            pg_try_advisory_xact_lock(1, 2), pg_try_advisory_lock_shared(1, 2)";
        assert_eq!(execute(&service, attempts).await, "f,t,f,t");
        assert_eq!(execute(&server.connect_service(1).await, attempts).await, "t,t,t,t");
        let release = "SELECT pg_advisory_unlock(-1), pg_advisory_unlock_shared(1, 2)";
        assert_eq!(execute(&holder, release).await, "t,t");
        assert_eq!(execute(&service, attempts).await, "t,t,t,t");
    })
    .await;
}

#[tokio::test]
async fn a_notification_reaches_only_its_branch_and_is_reported() {
    with_each_release("", async |server| {
        let (mut branch, service) = server.open_branch(0).await;
        let (_other_branch, other_service) = server.open_branch(1).await;
        let stream = server.attach_stream(0, false).await;
        let (listener, mut connection) = server.config.connect_raw(stream, NoTls).await.unwrap();
        let (sender, mut payloads) = mpsc::channel(16);
        tokio::spawn(async move {
            while let Some(Ok(message)) =
                std::future::poll_fn(|context| connection.poll_message(context)).await
            {
                if let AsyncMessage::Notification(notification) = message {
                    sender.send(notification.payload().to_owned()).await.unwrap();
                }
            }
        });
        execute(&listener, "LISTEN jobs").await;
        execute(&other_service, "NOTIFY jobs, 'other branch'").await;
        execute(&server.applier, "NOTIFY jobs, 'applier'").await;
        execute(&service, "BEGIN; NOTIFY jobs, 'rolled back'; ROLLBACK").await;
        execute(&service, "NOTIFY jobs; NOTIFY jobs; SELECT pg_notify('jobs', 'é')").await;
        assert_eq!([payloads.recv().await.unwrap(), payloads.recv().await.unwrap()], ["", "é"]);
        let expected = ["", "é"]
            .map(|payload| Notification { channel: "jobs".into(), payload: payload.into() });
        let transactions = branch.read_transactions().await.unwrap();
        assert_eq!(
            Vec::from_iter(transactions.into_iter().map(|transaction| transaction.notifications)),
            [expected]
        );
    })
    .await;
}
