//! Gateways that exit while their agent is not running.

use rustix::process::Signal;
use shadowtee_capture::{DropReason, ProducerId, ShardId};
use shadowtee_log::{AppendHeader, ExitReport, MIN_LEASE_SIZE, ProducerReport, ProducerState};
use shadowtee_rpc::Role;
use shadowtee_tee::{CounterFile, Tee, TeeOptions};
use shadowtee_testing::{assert_contains, wait_until_ok};

use crate::cluster::{Cluster, create_client};
use crate::crashes::has_only_producers_in;
use crate::gateway::{Connection, configure_gateways};
use crate::traffic::*;

async fn wait_for_counter_files(cluster: &Cluster, expected_counts: &[u64]) {
    wait_until_ok(async || {
        let files = CounterFile::list(&cluster.config.get_agent_socket("agent-1"));
        let counts: Vec<_> = files.iter().map(|file| file.record.counters.inbound.copied).collect();
        (counts == expected_counts).then_some(()).ok_or(format!("{counts:?}"))
    })
    .await;
}

#[tokio::test]
async fn a_gateway_that_never_had_an_agent_is_counted() {
    let mut cluster = start_cluster(&configure_gateways().await).await;
    for (round_count, signal) in [(1, Signal::TERM), (2, Signal::KILL)] {
        cluster.spawn("gateway-1");
        let mut connection = Connection::open(cluster.config.gateways["gateway-1"].listen).await;
        for number in 0..600 {
            connection.send_request(number).await.unwrap();
        }
        drop(connection);
        if signal == Signal::KILL {
            wait_for_counter_files(&cluster, &[600]).await;
        }
        cluster.stop("gateway-1", signal);
        let output = cluster.run(&["ledger"]).await;
        assert_eq!(output.status.code(), Some(1));
        assert_contains(&String::from_utf8_lossy(&output.stderr), "lack 600 requests");

        cluster.spawn("agent-1");
        wait_for_counter_files(&cluster, &[]).await;
        assert!(cluster.run(&["ledger"]).await.status.success());
        let ledger = cluster.log.get_ledger().await.unwrap();
        assert_eq!(ledger.cluster.dropped.get(DropReason::NoLease), 600 * round_count);
        // A kill leaves the last 50 ms unknown.
        let bound = if signal == Signal::KILL { MIN_LEASE_SIZE } else { 0 };
        assert_eq!(
            (ledger.cluster.copied, ledger.gateway_lost_estimate),
            (600 * round_count + bound, 0)
        );
        cluster.stop("agent-1", Signal::TERM);
    }
}

#[tokio::test]
async fn requests_past_the_lease_are_counted_when_the_agent_returns() {
    const REQUEST_COUNT: u64 = MIN_LEASE_SIZE + 1000;
    let mut cluster = start_cluster("").await;
    let tee = cluster.start_host("agent-1").await;
    (0..10).for_each(|number| copy_request(&tee, number, 0));
    cluster.wait_for_requests(10).await;
    cluster.stop("agent-1", Signal::KILL);
    (10..REQUEST_COUNT).for_each(|number| copy_request(&tee, number, 0));
    drop(tee);
    cluster.spawn("agent-1");
    let ledger = cluster.wait_for_requests(REQUEST_COUNT).await;
    let dropped = &ledger.cluster.dropped;
    assert_eq!((ledger.cluster.saved, dropped.total()), (10, REQUEST_COUNT - 10));
    assert!(dropped.get(DropReason::NoLease) >= 990, "{dropped:?}");
    assert_eq!(ledger.gateway_lost_estimate, dropped.get(DropReason::GatewayLost));

    // A tee that exits under its agent leaves no file, and is not counted twice.
    let tee = Tee::start(TeeOptions::new("next", cluster.config.get_agent_socket("agent-1")));
    copy_request(&tee.unwrap(), 0, 0);
    wait_for_counter_files(&cluster, &[]).await;
    let mut ledger = cluster.wait_for_requests(REQUEST_COUNT + 1).await;
    ledger.producers.retain(|_, producer| producer.tee_name == "next");
    assert!(ledger.producers.len() == 1 && has_only_producers_in(ProducerState::Finished)(&ledger));
}

#[tokio::test]
async fn a_retired_tee_that_is_reported_again_is_counted_once() {
    let settings = "shard_count = 1\n[storage]\nclosing_lag = '1s'\nretention_age = '4s'";
    let cluster = start_cluster(settings).await;
    let agent = create_client(&cluster.config, Role::Agent);
    let mut report = ProducerReport { version: 1, copied: 7, is_final: true, ..Default::default() };
    report.dropped.add(DropReason::NoLease, 7);
    let append_report = async |producer_byte| {
        let (producer, report) = (ProducerId([producer_byte; 8]), Some(report.clone()));
        let header = AppendHeader { producer, report, ..AppendHeader::default() };
        agent.append(ShardId(0), header, Default::default()).await.unwrap();
    };
    for producer_byte in [1, 2] {
        append_report(producer_byte).await;
        cluster.wait_for_ledger(|ledger| ledger.producers.is_empty()).await;
    }
    let producer = ProducerId([1; 8]);
    let exit = ExitReport { producer, copied: 7, is_exact: true, ..ExitReport::default() };
    agent.report_exit(ShardId(0), exit).await.unwrap();
    append_report(1).await;
    assert_eq!(cluster.log.get_ledger().await.unwrap().cluster.copied, 14);
}
