use rustix::process::Signal;
use shadowtee_capture::{DropReason, ShardId};
use shadowtee_testing::wait_until_ok;

use crate::cluster::{Cluster, LOG_NODES};
use crate::gateway::{Connection, configure_gateways, start_gateway};
use crate::traffic::*;

/// Gives the node `name` the monotonic clock of another host, and a wrong wall clock.
fn skew_clocks(cluster: &mut Cluster, name: &str, monotonic_seconds: u64, wall_offset: &str) {
    let wrapper = [
        "unshare".into(),
        "--time".into(),
        format!("--monotonic={monotonic_seconds}"),
        "env".into(),
        // The dynamic loader expands `$LIB`.
        "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1".into(),
        "FAKETIME_DONT_FAKE_MONOTONIC=1".into(),
        format!("FAKETIME={wall_offset}"),
    ];
    cluster.wrappers.insert(name.into(), wrapper.into());
}

/// One wall clock is far past the retention age, and the others are set back.
fn start_rebooted_log(cluster: &mut Cluster, monotonic_seconds: u64) {
    for (index, name) in (1..).zip(LOG_NODES) {
        let wall_offset = if index == 1 { "+400d" } else { "-30d" };
        skew_clocks(cluster, name, monotonic_seconds * index, wall_offset);
        cluster.spawn(name);
    }
}

#[tokio::test]
async fn sessions_keep_their_order_across_skewed_hosts_leader_changes_and_reboots() {
    let settings = format!("{}[storage]\nclosing_lag = '5s'", configure_gateways().await);
    let mut cluster = Cluster::create(&settings, POLICY);
    for (name, monotonic_seconds, wall_offset) in [
        ("log-1", 1_000, "+1d"),
        ("log-2", 50_000, "+2d"),
        ("log-3", 900_000, "+3d"),
        ("agent-1", 7_000, "-5h"),
        ("gateway-1", 7_000, "-5h"),
        ("agent-2", 300_000, "+5h"),
        ("gateway-2", 300_000, "+5h"),
    ] {
        skew_clocks(&mut cluster, name, monotonic_seconds, wall_offset);
    }
    cluster.start().await;
    let started_at = cluster.log.get_cluster_time().await.unwrap();
    let skew = started_at.duration_since(std::time::SystemTime::now().into());
    assert!(skew.as_secs() > 23 * 3600, "libfaketime is not in effect");
    let mut connections = Vec::new();
    for number in [1, 2] {
        connections.push(Connection::open(start_gateway(&mut cluster, number).await).await);
    }
    // A session's consecutive requests use different gateways, and are further apart than twice the
    // largest clock error that an agent accepts.
    let (mut request_count, pause) = (0, 2 * cluster.config.storage.max_clock_error);
    let mut send_rounds = async || {
        for _ in 0..10 {
            for number in request_count..request_count + SESSION_COUNT {
                connections[number as usize % 2].send_request(number).await.unwrap();
            }
            request_count += SESSION_COUNT;
            tokio::time::sleep(pause).await;
        }
        request_count
    };
    cluster.wait_for_requests(send_rounds().await).await;

    let reference = cluster.get_leader(ShardId(0)).await;
    cluster.stop(&reference, Signal::KILL);
    cluster.wait_for_requests(send_rounds().await).await;
    skew_clocks(&mut cluster, &reference, 20, "-9d");
    cluster.spawn(&reference);
    let ledger = cluster.wait_for_requests(send_rounds().await).await.cluster;
    assert_eq!(ledger.saved, ledger.copied, "{ledger:?}");
    let elapsed = cluster.log.get_cluster_time().await.unwrap().duration_since(started_at);
    assert!((1..3600).contains(&elapsed.as_secs()), "{elapsed:?}");

    // Every log host reboots. The agents still have cluster time, so what they queued is saved.
    LOG_NODES.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    let queued_count = send_rounds().await;
    start_rebooted_log(&mut cluster, 111);
    let ledger = cluster.wait_for_requests(queued_count).await.cluster;
    assert_eq!(ledger.saved, ledger.copied, "{ledger:?}");

    // They reboot while no agent answers, so a new timeline starts.
    let agents = ["agent-1", "agent-2"];
    agents.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    LOG_NODES.iter().for_each(|name| _ = cluster.stop(name, Signal::KILL));
    start_rebooted_log(&mut cluster, 5_555);
    wait_until_ok(async || cluster.log.get_cluster_time().await.map_err(|it| it.to_string())).await;
    agents.iter().for_each(|name| cluster.signal(name, Signal::CONT));
    let saved_before_reboot = ledger.saved;
    let mut ledger = ledger;
    while ledger.saved < saved_before_reboot + 10 * SESSION_COUNT {
        ledger = cluster.wait_for_requests(send_rounds().await).await.cluster;
    }
    let clock_drops = [DropReason::ClockUnsynced, DropReason::Late].map(|r| ledger.dropped.get(r));
    assert_eq!(ledger.dropped.total(), clock_drops.iter().sum::<u64>());
    let captures = read_captures(&cluster).await;
    assert_eq!(get_request_numbers(&captures).len() as u64, ledger.saved);
    assert!(captures.iter().all(|capture| (1..=50_000).contains(&capture.header.clock_error_us)));
}
