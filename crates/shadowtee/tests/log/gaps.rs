//! Requests that a tee served while its agent was down.

use std::time::Duration;

use rustix::process::Signal;
use shadowtee_capture::{ShardId, Timestamp};
use shadowtee_log::{ProducerState, RangeSet, TimeRange};
use shadowtee_tee::{Tee, TeeOptions};
use shadowtee_testing::wait_until_ok;

use crate::cluster::Cluster;
use crate::crashes::has_only_producers_in;
use crate::traffic::*;

const SETTINGS: &str = "[storage]\nclosing_lag = '1s'";

async fn read_untraced_ranges(cluster: &Cluster, shard: ShardId) -> RangeSet {
    let slots = cluster.log.get_slot_table().initial_map().get_slots(shard);
    let mut reader = cluster.log.create_reader(slots, TimeRange::ALL);
    reader.read_chunk().await.unwrap().shard_gaps.untraced
}

/// Serves a request through a new tee, waits until its time is closed, and returns both.
async fn serve_without_agent(cluster: &Cluster) -> (Tee, Timestamp) {
    let get_health = async || cluster.log.get_shard_status(ShardId(0)).await.unwrap().health;
    let tee = Tee::start(TeeOptions::new("test", cluster.config.get_agent_socket("agent-1")));
    let (tee, served_at) = (tee.unwrap(), get_health().await.now);
    copy_request(&tee, 0, 0);
    let closed_margin = served_at + Duration::from_secs(5);
    wait_until_ok(async || {
        (get_health().await.closed > closed_margin).then_some(()).ok_or("open".into())
    })
    .await;
    (tee, served_at)
}

async fn wait_for_untraced_gap(cluster: &Cluster, timestamp: Timestamp) {
    for shard in cluster.log.get_slot_table().shards() {
        wait_until_ok(async || {
            let ranges = read_untraced_ranges(cluster, shard).await;
            ranges.contains(timestamp).then_some(()).ok_or(format!("{timestamp:?}: {ranges:?}"))
        })
        .await;
    }
}

#[tokio::test]
async fn an_agents_downtime_is_a_gap_unless_a_gateway_outlived_it() {
    let mut cluster = start_cluster(SETTINGS).await;
    let tee = cluster.start_host("agent-1").await;
    cluster.stop("agent-1", Signal::KILL);
    cluster.spawn("agent-1");
    let marker = cluster.config.get_node_directory("agent", "agent-1").join("running");
    let get_modified = || marker.metadata().unwrap().modified().unwrap();
    let stopped_at = get_modified();
    wait_until_ok(async || (get_modified() > stopped_at).then_some(()).ok_or("unchanged".into()))
        .await;
    assert_eq!(read_untraced_ranges(&cluster, ShardId(0)).await, RangeSet::default());

    drop(tee);
    cluster.wait_for_ledger(has_only_producers_in(ProducerState::Finished)).await;
    assert!(cluster.stop("agent-1", Signal::TERM).success());
    let (tee, served_at) = serve_without_agent(&cluster).await;
    drop(tee);
    cluster.spawn("agent-1");
    wait_for_untraced_gap(&cluster, served_at).await;
}

#[tokio::test]
async fn requests_before_a_tees_first_configuration_are_a_gap_since_its_start() {
    let mut cluster = start_cluster(SETTINGS).await;
    let (_tee, served_at) = serve_without_agent(&cluster).await;
    cluster.spawn("agent-1");
    wait_for_untraced_gap(&cluster, served_at).await;
}

#[tokio::test]
async fn the_requests_that_a_sampler_took_are_a_gap() {
    let mut cluster = start_cluster(SETTINGS).await;
    let tee = cluster.start_host("agent-1").await;
    cluster.stop("agent-1", Signal::TERM);
    let (socket, config) = (cluster.config.get_agent_socket("agent-1"), &cluster.config);
    let sampler =
        shadowtee_agent::TeeSampler::bind(&socket, &config.capture, config.cluster.shard_count);
    let sampler = std::cell::RefCell::new(sampler.unwrap());
    let served_at = cluster.log.get_shard_status(ShardId(0)).await.unwrap().health.now;
    copy_request(&tee, 0, 0);
    wait_until_ok(async || {
        sampler.borrow_mut().read_captures().unwrap().pop().ok_or("no capture".into())
    })
    .await;
    drop(sampler);
    cluster.spawn("agent-1");
    wait_for_untraced_gap(&cluster, served_at).await;
}
