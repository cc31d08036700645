//! The client's appends, against a scripted node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shadowtee_capture::ShardId;
use shadowtee_config::Config;
use shadowtee_rpc::{Role, Router, Status, Transport};

use crate::{AppendHeader, AppendReply, LogClient, protocol};

/// Appends 100 bytes to a node that gives `outcomes` in turn, as its next sequence number or a
/// failure. Returns the size of each batch that it received.
async fn list_batch_sizes(outcomes: Vec<Result<u64, Status>>) -> Vec<usize> {
    let batch_sizes = Arc::new(Mutex::new(Vec::new()));
    let (mut router, received_sizes) = (Router::new(), batch_sizes.clone());
    router.add(protocol::APPEND_1, move |request, _| {
        let mut sizes = received_sizes.lock();
        sizes.push(request.payloads.iter().map(Bytes::len).sum());
        let outcome = outcomes[sizes.len() - 1].clone();
        std::future::ready(
            outcome.map(|next_sequence| AppendReply { next_sequence, ..AppendReply::default() }),
        )
    });
    let listener = Transport::new(Role::Log, None).unwrap().bind("127.0.0.1:0").await.unwrap();
    let server = listener.serve(router);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("shadowtee.toml");
    std::fs::write(&path, format!("log.log-1.address = '{}'", server.local_address())).unwrap();
    let transport = Transport::new(Role::Agent, None).unwrap();
    let log = LogClient::new(&transport, &Config::load(&path).unwrap());
    let log = log.with_timeout(Duration::from_secs(120));
    let reply = log.append(ShardId(0), AppendHeader::default(), vec![0; 100].into()).await;
    assert_eq!(reply.unwrap().next_sequence, 1);
    batch_sizes.lock().clone()
}

#[tokio::test]
async fn the_search_for_a_leader_sends_no_records() {
    let refusal = Err(Status::NotLeader { leader_address: None });
    let outcomes = vec![Ok(0), refusal.clone(), refusal.clone(), refusal, Ok(0), Ok(1)];
    assert_eq!(list_batch_sizes(outcomes).await, [0, 100, 0, 0, 0, 100]);
}

#[tokio::test]
async fn a_batch_that_was_saved_after_its_timeout_is_not_sent_again() {
    let outcomes = vec![Ok(0), Err(Status::OutcomeUnknown("timeout".into())), Ok(1)];
    assert_eq!(list_batch_sizes(outcomes).await, [0, 100, 0]);
}
