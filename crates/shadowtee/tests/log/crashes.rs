use std::time::Duration;

use rustix::process::Signal;
use shadowtee_capture::{DropReason, ShardId};
use shadowtee_log::{Ledger, ProducerState};
use shadowtee_testing::wait_until_ok;

use crate::cluster::{Cluster, LOG_NODES};
use crate::gateway::{Connection, configure_gateways, start_gateway};
use crate::traffic::*;

pub fn has_only_producers_in(state: ProducerState) -> impl Fn(&Ledger) -> bool {
    move |ledger| ledger.producers.values().all(|producer| producer.state == state)
}

/// Waits until every replica of every shard has nearly caught up.
async fn wait_for_replicas(cluster: &Cluster) {
    for shard in cluster.log.get_slot_table().shards() {
        wait_until_ok(async || {
            let status =
                cluster.log.get_shard_status(shard).await.map_err(|error| error.to_string())?;
            let mut lags = status.health.replicas.iter().map(|replica| replica.lag_entry_count);
            let is_current = lags.all(|lag| lag.is_some_and(|lag| lag < 10));
            is_current.then_some(()).ok_or(format!("{:?}", status.health))
        })
        .await;
    }
}

#[tokio::test]
async fn no_copy_is_lost_when_log_leaders_are_killed_paused_or_wiped() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '8s'").await;
    let tees = [cluster.start_host("agent-1").await, cluster.start_host("agent-2").await];
    let traffic = Traffic::start(&tees, 10);
    traffic.save_more(&cluster, 500).await;

    let leader = cluster.get_leader(ShardId(0)).await;
    cluster.stop(&leader, Signal::KILL);
    traffic.save_more(&cluster, 500).await;
    std::fs::remove_dir_all(cluster.config.get_node_directory("log", &leader)).unwrap();
    cluster.spawn(&leader);
    traffic.save_more(&cluster, 500).await;
    wait_for_replicas(&cluster).await;

    let leader = cluster.get_leader(ShardId(1)).await;
    cluster.signal(&leader, Signal::STOP);
    traffic.save_more(&cluster, 500).await;
    cluster.signal(&leader, Signal::CONT);

    LOG_NODES.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    traffic.send_more(500).await;
    LOG_NODES.iter().for_each(|name| cluster.spawn(name));
    traffic.save_more(&cluster, 500).await;
    assert_all_saved(&cluster, traffic.stop()).await;
    LOG_NODES.iter().for_each(|name| assert!(cluster.stop(name, Signal::TERM).success()));
}

#[tokio::test]
async fn a_pause_of_the_log_may_outlast_the_lease() {
    // The lease of an idle tee is 16,384 requests.
    const REQUEST_COUNT: u64 = 17_000;
    let mut cluster = start_cluster("[storage]\nclosing_lag = '10m'").await;
    let tee = cluster.start_host("agent-1").await;
    LOG_NODES.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    for number in 0..REQUEST_COUNT {
        copy_request(&tee, number, 0);
        if number % 100 == 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
    LOG_NODES.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    let ledger = cluster.wait_for_requests(REQUEST_COUNT).await.cluster;
    assert_eq!(ledger.dropped.get(DropReason::NoLease), 0, "{ledger:#?}");
    assert!(ledger.saved > 0, "{ledger:#?}");
}

#[tokio::test]
async fn the_old_backlog_of_a_restarted_agent_sheds_no_session() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '8s'").await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 1);
    traffic.save_more(&cluster, 10).await;
    // The backlog then ages while the new agent waits for its settings.
    cluster.signal("controller-1", Signal::STOP);
    cluster.stop("agent-1", Signal::KILL);
    tokio::time::sleep(Duration::from_secs(4)).await;
    cluster.spawn("agent-1");
    traffic.save_more(&cluster, 200).await;
    let ledger = cluster.wait_for_requests(traffic.stop()).await.cluster;
    assert_eq!(ledger.dropped.get(DropReason::SessionShed), 0, "{ledger:#?}");
}

#[tokio::test]
async fn totals_are_exact_across_agent_kills_without_the_controller() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '10s'").await;
    let traffic = Traffic::start(&[cluster.start_host("agent-1").await], 10);
    cluster.stop("controller-1", Signal::KILL);
    for request_count in [0, 30, 70, 110, 130, 170, 190, 230] {
        traffic.save_more(&cluster, 10).await;
        traffic.send_more(request_count).await;
        cluster.stop("agent-1", Signal::KILL);
        cluster.spawn("agent-1");
    }
    traffic.save_more(&cluster, 10).await;
    assert_all_saved(&cluster, traffic.stop()).await;
    cluster.wait_for_ledger(has_only_producers_in(ProducerState::Finished)).await;
    assert!(cluster.stop("agent-1", Signal::TERM).success());
}

#[tokio::test]
async fn totals_are_exact_after_a_gateway_is_killed_under_load() {
    let mut cluster =
        start_cluster(&format!("{}[storage]\nclosing_lag = '5s'", configure_gateways().await))
            .await;
    let mut connection = Connection::open(start_gateway(&mut cluster, 1).await).await;
    let client = tokio::spawn(async move {
        let mut answered_count = 0;
        while connection.send_request(answered_count).await.is_ok() {
            answered_count += 1;
            tokio::time::sleep(std::time::Duration::from_micros(100)).await;
        }
        answered_count
    });
    cluster.wait_for_ledger(|ledger| ledger.cluster.saved > 500).await;
    cluster.stop("gateway-1", Signal::KILL);
    let answered_count = client.await.unwrap();

    let ledger =
        cluster.wait_for_ledger(has_only_producers_in(ProducerState::Finished)).await.cluster;
    let aborted_count = ledger.dropped.get(DropReason::Aborted);
    assert_eq!((ledger.in_flight, ledger.dropped.total()), (0, aborted_count));
    // One request can be in the gateway when it is killed.
    assert!((answered_count..=answered_count + 1).contains(&ledger.copied) && aborted_count <= 1);
    let numbers = get_request_numbers(&read_captures(&cluster).await);
    assert!(numbers.into_iter().eq(0..ledger.saved));
}

#[tokio::test]
async fn a_silent_host_is_written_off_as_an_upper_bound_and_corrected_by_a_late_report() {
    let storage = "[storage]\nclosing_lag = '2s'\nproducer_timeout = '2s'";
    let mut cluster = start_cluster(&format!("{}{storage}", configure_gateways().await)).await;
    let mut connection = Connection::open(start_gateway(&mut cluster, 1).await).await;
    for (first_number, is_host_lost) in [(0, false), (100, true)] {
        cluster.signal("agent-1", Signal::STOP);
        for number in first_number..first_number + 100 {
            connection.send_request(number).await.unwrap();
        }
        if is_host_lost {
            ["gateway-1", "agent-1"].iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
        }
        let ledger =
            cluster.wait_for_ledger(has_only_producers_in(ProducerState::Lost)).await.cluster;
        assert!(ledger.dropped.get(DropReason::GatewayLost) >= 100 && ledger.in_flight == 0);
        if !is_host_lost {
            cluster.signal("agent-1", Signal::CONT);
            let ledger = cluster.wait_for_requests(100).await.cluster;
            assert_eq!(ledger.dropped.get(DropReason::GatewayLost), 0);
            assert_eq!(ledger.dropped.get(DropReason::Late) + ledger.saved, 100);
        }
    }
}

#[tokio::test]
async fn an_overloaded_agent_sheds_sessions_and_counts_every_request() {
    let mut cluster = start_cluster("[storage]\nclosing_lag = '2s'").await;
    let tee = cluster.start_host("agent-1").await;
    // One thread copies faster than another one masks.
    let traffic = Traffic::start(std::slice::from_ref(&tee), 20_000);
    cluster.wait_for_ledger(|ledger| ledger.cluster.dropped.get(DropReason::SessionShed) > 0).await;
    let ledger = cluster.wait_for_requests(traffic.stop()).await.cluster;
    assert!(ledger.saved > 0);
}

#[tokio::test]
async fn an_agent_masks_at_idle_priority_by_default_and_cannot_dump_core() {
    const SCHED_BATCH: &str = "3";
    const SCHED_IDLE: &str = "5";
    let mut cluster = Cluster::create("", POLICY);
    cluster.edit_config(|text| text.replace("agent-1.idle_priority = false", "agent-1 = {}"));
    for (name, expected_policy) in [("agent-1", SCHED_IDLE), ("agent-2", SCHED_BATCH)] {
        cluster.spawn(name);
        let process_id = cluster.get_process_id(name);
        let read_file =
            |file| std::fs::read_to_string(format!("/proc/{process_id}/{file}")).unwrap();
        wait_until_ok(async || {
            let stat = read_file("stat");
            (stat.split(' ').nth(40) == Some(expected_policy)).then_some(()).ok_or(stat)
        })
        .await;
        let limits = read_file("limits");
        let core_limit =
            limits.lines().find(|line| line.starts_with("Max core file size")).unwrap();
        assert!(core_limit.split_whitespace().skip(4).eq(["0", "0", "bytes"]), "{core_limit}");
    }
}
