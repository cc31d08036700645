//! Faults that may delay captures, but must cost no more than the copies that they destroy.

use std::net::SocketAddr;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::Value;
use shadowtee_capture::ShardId;
use shadowtee_log::{MIN_LEASE_SIZE, TimeRange};
use shadowtee_rpc::Role;
use shadowtee_tee::{Tee, TeeOptions};
use shadowtee_testing::{allocate_address, wait_until_ok};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{JoinHandle, JoinSet};

use crate::cluster::{Cluster, LOG_NODES, create_client};
use crate::traffic::*;

/// Far above the faults, whatever the load on the machine.
pub const LONG_DELAYS: &str = "max_closing_delay = '10m'\nproducer_timeout = '10m'";

/// Waits until cluster time has advanced by `duration` on shard 0.
async fn wait_for_ticks(cluster: &Cluster, duration: Duration) {
    let get_now = async || {
        let status = cluster.log.get_shard_status(ShardId(0)).await;
        status.map(|status| status.health.now).map_err(|error| error.to_string())
    };
    let end = wait_until_ok(get_now).await + duration;
    wait_until_ok(async || (get_now().await? >= end).then_some(()).ok_or("too early".into())).await;
}

/// Forwards connections from `address` to `target`. Aborting the task cuts them all.
async fn start_relay(address: SocketAddr, target: String) -> JoinHandle<()> {
    let listener = TcpListener::bind(address).await.unwrap();
    tokio::spawn(async move {
        let mut connections = JoinSet::new();
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = TcpStream::connect(&target).await.unwrap();
            [&client, &server].iter().for_each(|stream| stream.set_nodelay(true).unwrap());
            connections.spawn(async move {
                _ = tokio::io::copy_bidirectional(&mut client, &mut server).await;
            });
        }
    })
}

#[tokio::test]
async fn a_pause_of_an_agent_delays_closing_and_is_named_as_a_problem() {
    let mut cluster = start_cluster(&format!("[storage]\nclosing_lag = '2s'\n{LONG_DELAYS}")).await;
    let tees = [cluster.start_host("agent-1").await, cluster.start_host("agent-2").await];
    let traffic = Traffic::start(&tees[..1], 2);
    traffic.save_more(&cluster, 100).await;
    cluster.signal("agent-1", Signal::STOP);
    wait_for_ticks(&cluster, Duration::from_secs(5)).await;
    wait_until_ok(async || {
        let problems = cluster.get_status().await.problems.join("\n");
        problems.contains("agent agent-1: verdicts wait for").then_some(()).ok_or(problems)
    })
    .await;
    cluster.signal("agent-1", Signal::CONT);
    traffic.save_more(&cluster, 100).await;
    assert_all_saved(&cluster, traffic.stop()).await;
}

#[tokio::test]
async fn a_host_that_is_cut_off_from_the_log_drops_nothing() {
    let mut cluster =
        Cluster::create(&format!("[storage]\nclosing_lag = '2s'\n{LONG_DELAYS}"), POLICY);
    // One log node never redirects the agent past the relay.
    cluster.edit_config(|text| {
        let is_kept = |line: &&str| !line.starts_with("log.log-") || line.starts_with("log.log-1");
        text.lines().filter(is_kept).flat_map(|line| [line, "\n"]).collect()
    });
    cluster.reload_config();
    let (log_address, relay_address) =
        (cluster.config.log_nodes["log-1"].address.clone(), allocate_address());
    let text = std::fs::read_to_string(cluster.path().join("shadowtee.toml")).unwrap();
    let path = cluster.path().join("relayed.toml");
    std::fs::write(&path, text.replace(&log_address, &relay_address.to_string())).unwrap();
    cluster.config_overrides.insert("agent-1".into(), path);
    ["log-1", "controller-1"].iter().for_each(|name| cluster.spawn(name));
    cluster.apply_settings().await;

    let relay = start_relay(relay_address, log_address.clone()).await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 2);
    traffic.save_more(&cluster, 100).await;
    relay.abort();
    wait_for_ticks(&cluster, Duration::from_secs(5)).await;
    let _relay = start_relay(relay_address, log_address).await;
    traffic.save_more(&cluster, 100).await;
    assert_all_saved(&cluster, traffic.stop()).await;
}

#[tokio::test]
async fn a_report_counts_the_estimate_of_a_lost_host_and_shows_the_bound() {
    let settings = "[storage]\nclosing_lag = '2s'\nproducer_timeout = '2s'\n\
                    [replay]\ncandidate = 'v2'\n[service.v2]\ncommand = ['true']\nport = 8080";
    let mut cluster = start_cluster(settings).await;
    let output = cluster.run(&["run", "start", "--control=v2"]).await;
    assert!(output.status.success(), "{output:?}");
    wait_for_ticks(&cluster, Duration::from_secs(1)).await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 1);
    traffic.save_more(&cluster, 100).await;
    cluster.stop("agent-1", Signal::KILL);
    let request_count = traffic.stop();
    let ledger = wait_until_ok(async || {
        let output = cluster.run(&["report", "--json"]).await;
        let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let ledger = report["ledger"].clone();
        ledger["gateway_lost_bound"].is_u64().then_some(ledger).ok_or(format!("{output:?}"))
    })
    .await;
    assert!(ledger["gateway_lost_bound"].as_u64() > Some(MIN_LEASE_SIZE / 2), "{ledger}");
    assert!(ledger["copied"].as_u64().unwrap() < 2 * request_count, "{ledger}");
}

/// Starts a cluster whose shard 0 is on [`LOG_NODES`], and whose shard 1 is on three other nodes.
async fn start_separate_shards() -> Cluster {
    let settings = format!("shard_count = 2\n[storage]\nclosing_lag = '2s'\n{LONG_DELAYS}");
    let mut cluster = Cluster::create(&settings, POLICY);
    let other_nodes = ["log-4", "log-5", "log-6"];
    let keys = other_nodes.map(|name| format!("log.{name}.address = '{}'\n", allocate_address()));
    cluster.edit_config(|text| keys.concat() + &text);
    cluster.reload_config();
    other_nodes.iter().for_each(|name| cluster.spawn(name));
    cluster.start().await;
    cluster
}

#[tokio::test]
async fn a_shard_is_read_and_decoded_without_shard_0() {
    let mut cluster = start_separate_shards().await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 10);
    let slots = cluster.config.cluster.shard_map().get_slots(ShardId(1));
    let mut reader = cluster.log.create_reader(slots, TimeRange::ALL);
    let through = wait_until_ok(async || {
        let chunk = reader.read_chunk().await.map_err(|error| error.to_string())?;
        let record = chunk.records.iter().find(|record| record.get_dictionary_id().is_some());
        record.map(|record| record.header.timestamp).ok_or("no dictionary is in use".into())
    })
    .await;
    traffic.stop();
    wait_for_ticks(&cluster, Duration::from_secs(3)).await;
    LOG_NODES.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));

    let log = create_client(&cluster.config, Role::Worker);
    let range = TimeRange { after: through - Duration::from_nanos(1), through };
    let mut reader = log.create_reader(slots, range);
    let chunk =
        wait_until_ok(async || reader.read_chunk().await.map_err(|it| it.to_string())).await;
    log.create_decoder().unwrap().decode(&chunk.records[0]).unwrap();
}

#[tokio::test]
async fn a_shard_saves_without_shard_0() {
    let mut cluster = start_separate_shards().await;
    LOG_NODES.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));

    // A new agent has no estimate of cluster time, like one whose estimate has expired.
    cluster.spawn("agent-1");
    let tee =
        Tee::start(TeeOptions::new("tee", cluster.config.get_agent_socket("agent-1"))).unwrap();
    wait_until_ok(async || {
        let status = cluster.get_status().await;
        let problems = status.problems.join("\n");
        let is_ready = tee.is_ready() && status.agents.iter().any(|it| it.heartbeat.tee_count == 1);
        (is_ready && !problems.contains("clock")).then_some(()).ok_or(problems)
    })
    .await;
    let traffic = Traffic::start(&[tee], 2);
    wait_until_ok(async || {
        let status = cluster.log.get_shard_status(ShardId(1)).await.map_err(|it| it.to_string())?;
        let saved_count: u64 = status.producers.values().map(|it| it.inbound.saved).sum();
        (saved_count > 100).then_some(()).ok_or(format!("{status:?}"))
    })
    .await;

    LOG_NODES.iter().for_each(|name| cluster.spawn(name));
    wait_until_ok(async || {
        let references = cluster.log.find_fallback_references(None).await;
        references.is_empty().then_some(()).ok_or(format!("{references:?}"))
    })
    .await;
    traffic.save_more(&cluster, 100).await;
    assert_all_saved(&cluster, traffic.stop()).await;
}
