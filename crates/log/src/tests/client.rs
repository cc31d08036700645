//! The client, against a scripted node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use shadowtee_capture::{MonotonicTime, ShardId, Split};
use shadowtee_config::Config;
use shadowtee_rpc::{Role, Router, Status, Transport};

use super::replica::START;
use crate::clock::read_monotonic_clock;
use crate::topology::Topology;
use crate::{AppendHeader, AppendReply, ClockEstimate, LogClient, protocol};

pub fn parse_config(config: &str) -> Config {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("shadowtee.toml");
    std::fs::write(&path, config).unwrap();
    Config::load(&path).unwrap()
}

fn create_client(config: &str) -> LogClient {
    LogClient::new(&Transport::new(Role::Agent, None).unwrap(), &parse_config(config))
}

/// Appends 100 bytes to a node that gives `outcomes` in turn, as its next sequence number or a
/// failure. Returns the size of each batch that it received.
async fn list_batch_sizes(outcomes: Vec<Result<u64, Status>>) -> Vec<usize> {
    let batch_sizes = Arc::new(Mutex::new(Vec::new()));
    let (mut router, received_sizes) = (Router::new(), batch_sizes.clone());
    router.add(protocol::APPEND, move |request, _| {
        let mut sizes = received_sizes.lock();
        sizes.push(request.payloads.iter().map(Bytes::len).sum());
        let outcome = outcomes[sizes.len() - 1].clone();
        std::future::ready(outcome.map(|next_sequence| protocol::AppendResponse {
            reply: AppendReply { next_sequence, ..AppendReply::default() },
            topology: None,
        }))
    });
    let listener = Transport::new(Role::Log, None).unwrap().bind("127.0.0.1:0").await.unwrap();
    let server = listener.serve(router);
    let log = create_client(&format!("log.log-1.address = '{}'", server.local_address()));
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

#[tokio::test]
async fn a_host_that_reaches_no_reference_measures_against_a_node_that_does() {
    let estimate = ClockEstimate::define(7, START, MonotonicTime(0));
    assert_eq!(estimate.take_relayed_sample(MonotonicTime(3_000_000_000)), None);
    let mut router = Router::new();
    router.add(protocol::GET_RELAYED_TIME, move |(), _| {
        let now = read_monotonic_clock();
        std::future::ready(Ok(estimate.redefine(now, false).take_relayed_sample(now).unwrap()))
    });
    let listener = Transport::new(Role::Log, None).unwrap().bind("127.0.0.1:0").await.unwrap();
    let server = listener.serve(router);
    let log = create_client(&format!("log.log-1.address = '{}'", server.local_address()));
    let measured = shadowtee_testing::wait_until_ok(async || {
        log.measure_any_clock(None, Duration::ZERO).await.map_err(|error| error.to_string())
    });
    assert_eq!(measured.await.timeline(), 7);
}

#[test]
fn a_split_that_a_restore_has_undone_is_forgotten_and_can_be_repeated() {
    let log = create_client("cluster.shard_count = 1\nlog.log-1.address = '127.0.0.1:1'");
    let unsplit = log.get_topology();
    let [first, second] = [START, START + Duration::from_secs(1)].map(|after| {
        let mut topology = Topology::clone(&unsplit);
        topology.table.add_split(Split { after, ..unsplit.table.plan_split().unwrap() });
        topology.members.insert(ShardId(1), Vec::new());
        topology
    });
    let merge =
        |topology: &Topology| log.merge_topology(topology).map(|()| log.get_topology()).unwrap();
    assert_eq!(*merge(&first), first);
    // A response that may precede the split denies nothing.
    log.merge_shard_topology(ShardId(0), &unsplit, &unsplit).unwrap();
    assert_eq!(*log.get_topology(), first);
    log.merge_shard_topology(ShardId(0), &first, &unsplit).unwrap();
    assert_eq!(merge(&first), unsplit);
    log.merge_shard_topology(ShardId(0), &unsplit, &first).unwrap();
    assert_eq!(*log.get_topology(), first);
    assert_eq!([merge(&second), merge(&first)], [second.clone().into(), second.into()]);
}
