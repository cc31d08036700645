//! `shadowtee shard split` under load.

use rustix::process::Signal;
use shadowtee_capture::{CaptureKind, ShardId, SlotRange};
use shadowtee_log::TimeRange;
use shadowtee_rpc::Role;
use shadowtee_testing::{allocate_address, wait_until_ok};

use crate::cluster::{Cluster, LOG_NODES, create_client};
use crate::fault_costs::LONG_DELAYS;
use crate::traffic::*;

async fn split_shards(cluster: &Cluster, shard_count: &str) -> Result<(), String> {
    let output = cluster.run(&["shard", "split", "--shard-count", shard_count]).await;
    output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into())
}

async fn count_saved(cluster: &Cluster, shard: ShardId) -> Result<u64, String> {
    let status = cluster.log.get_shard_status(shard).await.map_err(|error| error.to_string())?;
    Ok(status.producers.values().map(|producer| producer.inbound.saved).sum())
}

#[tokio::test]
async fn shards_are_added_under_load_without_losing_or_reordering_a_copy() {
    let settings = format!("shard_count = 2\n[storage]\nclosing_lag = '2s'\n{LONG_DELAYS}");
    let mut cluster = start_cluster(&settings).await;
    let tees = [cluster.start_host("agent-1").await, cluster.start_host("agent-2").await];
    let traffic = Traffic::start(&tees[..1], 3);
    traffic.save_more(&cluster, 200).await;

    // The agent misses two generations of splits, and its successor finds its queues.
    cluster.signal("agent-1", Signal::STOP);
    split_shards(&cluster, "5").await.unwrap();
    traffic.send_more(600).await;
    cluster.stop(&cluster.get_leader(ShardId(0)).await, Signal::KILL);
    cluster.signal("agent-1", Signal::CONT);
    traffic.send_more(30).await;
    cluster.stop("agent-1", Signal::KILL);
    cluster.spawn("agent-1");
    traffic.save_more(&cluster, 300).await;
    let captures = assert_all_saved(&cluster, traffic.stop()).await;
    for shard in (0..5).map(ShardId) {
        assert!(
            wait_until_ok(async || count_saved(&cluster, shard).await).await > 0,
            "shard {shard}"
        );
    }

    // Each new client starts with the table of the configuration.
    let range = TimeRange { through: captures.last().unwrap().header.timestamp, ..TimeRange::ALL };
    let create_worker = || create_client(&cluster.config, Role::Worker);
    let expected_ids: Vec<_> = captures.iter().map(|capture| capture.header.id).collect();
    let (mut reader, mut ids) = (create_worker().create_reader(SlotRange::ALL, range), Vec::new());
    while !reader.is_finished() {
        let chunk =
            wait_until_ok(async || reader.read_chunk().await.map_err(|it| it.to_string())).await;
        ids.extend(chunk.records.iter().map(|record| record.header.id));
    }
    assert!(ids == expected_ids, "read {} of {}", ids.len(), expected_ids.len());
    let sessions = captures.iter().take(SESSION_COUNT as usize).filter_map(|capture| {
        let CaptureKind::Inbound { session, .. } = capture.header.kind else { return None };
        Some((capture.header.slot, session))
    });
    let lookup = create_worker().get_session_captures(&Vec::from_iter(sessions), range).await;
    assert!(lookup.unwrap().records.iter().map(|record| record.header.id).eq(expected_ids));
    cluster.reload_config();
    assert_eq!(read_captures(&cluster).await.len(), captures.len());

    let message = split_shards(&cluster, "4").await.unwrap_err();
    assert!(message.contains("has 5 shards, and shards cannot be removed"), "{message}");
    let message = split_shards(&cluster, "257").await.unwrap_err();
    assert!(message.contains("at most 256 shards"), "{message}");
    cluster.edit_config(|text| text.replace("shard_count = 2", "shard_count = 5"));
    let message = split_shards(&cluster, "5").await.unwrap_err();
    assert!(message.contains("is 5, but the log was created with 2"), "{message}");
}

#[tokio::test]
async fn an_added_shard_restarts_and_saves_on_new_nodes_without_its_parent() {
    let settings = format!("shard_count = 1\n[storage]\nclosing_lag = '2s'\n{LONG_DELAYS}");
    let mut cluster = start_cluster(&settings).await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 2);
    traffic.save_more(&cluster, 100).await;
    // The running nodes never learn this configuration.
    let new_nodes = ["log-4", "log-5", "log-6"];
    let keys = new_nodes.map(|name| format!("log.{name}.address = '{}'\n", allocate_address()));
    cluster.edit_config(|text| keys.concat() + &text);
    let message = split_shards(&cluster, "2").await.unwrap_err();
    assert!(message.contains("the log node log-4 does not answer"), "{message}");
    new_nodes.iter().for_each(|name| cluster.spawn(name));
    wait_until_ok(async || split_shards(&cluster, "2").await).await;
    traffic.save_more(&cluster, 300).await;
    assert!(new_nodes.contains(&cluster.get_leader(ShardId(1)).await.as_str()));

    LOG_NODES.iter().chain(&new_nodes).for_each(|name| _ = cluster.stop(name, Signal::KILL));
    let sent_count = traffic.send_more(1).await;
    new_nodes.iter().for_each(|name| cluster.spawn(name));
    wait_until_ok(async || {
        let saved_count = count_saved(&cluster, ShardId(1)).await?;
        (saved_count > sent_count).then_some(()).ok_or(format!("{saved_count} of {sent_count}"))
    })
    .await;
    LOG_NODES.iter().for_each(|name| cluster.spawn(name));
    assert_all_saved(&cluster, traffic.stop()).await;
}

#[tokio::test]
async fn an_emptied_node_is_not_ready_until_it_runs_every_shard() {
    let mut cluster = start_cluster("shard_count = 1").await;
    let new_nodes = ["log-4", "log-5", "log-6"];
    let keys = new_nodes.map(|name| format!("log.{name}.address = '{}'\n", allocate_address()));
    cluster.edit_config(|text| keys.concat() + &text);
    new_nodes.iter().for_each(|name| cluster.spawn(name));
    wait_until_ok(async || split_shards(&cluster, "2").await).await;
    cluster.stop("log-4", Signal::KILL);
    let directory = cluster.config.get_node_directory("log", "log-4");
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::create_dir(&directory).unwrap();
    // The file keeps the node from starting the replica, as if it had not learned of the split yet.
    std::fs::write(directory.join("shard-1"), "").unwrap();
    cluster.spawn("log-4");
    let wait_for_readiness = async |cluster: &Cluster, expected: &str| {
        wait_until_ok(async || {
            let output = cluster.run(&["ready", "log", "--name", "log-4"]).await;
            let text = format!("{:?} {output:?}", output.status.code());
            text.contains(expected).then_some(()).ok_or(text)
        })
        .await
    };
    wait_for_readiness(&cluster, "the replica of shard 1 has not started").await;
    std::fs::remove_file(directory.join("shard-1")).unwrap();
    wait_for_readiness(&cluster, "Some(0)").await;
    assert!(directory.join("shard-1/vote").exists());
}
