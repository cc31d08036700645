//! Many real agents under load, and a pause of every log node, after which all have a backlog.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use shadowtee_tee::{Tee, TeeOptions};
use shadowtee_testing::wait_until_ok;
use tokio::time::{Instant, sleep};

use crate::Options;
use crate::agent::generate_load;
use crate::cluster::{Cluster, LOG_NODES};
use crate::links::{read_sent_bytes, set_link_rate};
use crate::process::round;

const WARM_UP_DURATION: Duration = Duration::from_secs(20);
const PAUSE_DURATION: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The log has recovered when the copies without an outcome are at most this many seconds of load.
const RECOVERED_BACKLOG_SECONDS: u64 = 2;

async fn start_hosts(cluster: &mut Cluster, host_count: u64) -> Vec<Tee> {
    let names: Vec<_> = (0..host_count).map(|index| format!("agent-host{index}")).collect();
    let sections = names.iter().map(|name| format!("agent.{name}.idle_priority = false\n"));
    cluster.edit_config(|text| sections.collect::<String>() + &text);
    cluster.reload_config();
    let start_host = |name: &String| {
        cluster.spawn(name);
        let options = TeeOptions::new("tee", cluster.config.get_agent_socket(name));
        Tee::start(TeeOptions { ring_bytes: 8 << 20, ..options }).unwrap()
    };
    let tees: Vec<_> = names.iter().map(start_host).collect();
    let are_ready = || tees.iter().all(Tee::is_ready);
    wait_until_ok(async || are_ready().then_some(()).ok_or("a tee is not ready".into())).await;
    tees
}

pub async fn measure_recovery(cluster: &mut Cluster, options: &Options) -> Value {
    let rate = options.rate.unwrap_or(10_000);
    let tees = start_hosts(cluster, options.producer_count).await;
    let is_stopped = Arc::new(AtomicBool::new(false));
    let (load_tees, load_is_stopped) = (tees.clone(), is_stopped.clone());
    let load = std::thread::spawn(move || generate_load(&load_tees, rate, &load_is_stopped));
    let count_copies = || tees.iter().map(|tee| tee.read_counters().inbound.copied).sum::<u64>();
    let count_elections = || {
        let read = |name| std::fs::read_to_string(cluster.get_output_path(name)).unwrap();
        LOG_NODES.map(read).concat().matches("is_leader=true").count()
    };

    sleep(WARM_UP_DURATION).await;
    let initial = cluster.wait_for_ledger(|_| true).await.cluster;
    let (initial_sent_bytes, initial_election_count) = (read_sent_bytes(), count_elections());
    LOG_NODES.iter().for_each(|name| cluster.signal(name, Signal::STOP));
    options.degraded_mbit.inspect(|&mbit| set_link_rate(mbit, options));
    sleep(PAUSE_DURATION).await;
    LOG_NODES.iter().for_each(|name| cluster.signal(name, Signal::CONT));

    let (resumed_at, mut recovery_seconds, mut ledger) = (Instant::now(), None, initial.clone());
    let log = cluster.log.with_timeout(Duration::from_secs(3));
    while resumed_at.elapsed().as_secs() < options.seconds {
        sleep(POLL_INTERVAL).await;
        ledger = log.get_ledger().await.map_or(ledger, |ledger| ledger.cluster);
        let backlog = count_copies().saturating_sub(ledger.saved + ledger.dropped.total());
        let (seconds, saved) = (resumed_at.elapsed().as_secs_f64(), ledger.saved - initial.saved);
        eprintln!("{seconds:5.1} s: {saved} saved, {backlog} without an outcome");
        recovery_seconds = (backlog <= rate * RECOVERED_BACKLOG_SECONDS)
            .then(|| recovery_seconds.unwrap_or(round(seconds)));
    }
    is_stopped.store(true, Relaxed);
    load.join().unwrap();
    let saved_count = ledger.saved - initial.saved;
    json!({
        "recovery_seconds": recovery_seconds,
        "copied_since_pause": count_copies() - initial.saved - initial.dropped.total(),
        "saved_since_pause": saved_count,
        "sent_bytes_per_saved_capture": (read_sent_bytes() - initial_sent_bytes) / saved_count.max(1),
        "election_count": count_elections() - initial_election_count,
        "dropped_before_pause": initial.dropped,
        "dropped": ledger.dropped,
    })
}
