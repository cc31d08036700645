//! Measures the agent or the log, as real processes with mutual TLS, under open-loop load.
//!
//! ```text
//! cargo bench -p shadowtee --bench capture_path -- agent --rate 1333
//! cargo bench -p shadowtee --bench capture_path -- log --rate 300000 --cpus 0-1/2-3/4-5
//! unshare --net --mount cargo bench -p shadowtee --bench capture_path -- recovery --link-mbit 150
//! ```
//!
//! The last line of output is a JSON object. A run fails if the ledger does not balance.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

mod agent;
#[allow(dead_code)]
#[path = "../../tests/log/cluster.rs"]
mod cluster;
#[path = "../../../masking/benches/mask_capture/corpus.rs"]
mod corpus;
mod links;
mod log;
mod process;
mod recovery;

use std::time::Duration;

use clap::Parser;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rustix::process::Signal;
use shadowtee_capture::{PayloadDecoder, ShardId, Timestamp};
use shadowtee_masking::{Key, Masker, Policy};

use crate::cluster::{Cluster, LOG_NODES};

#[derive(Clone, Copy, clap::ValueEnum)]
enum Component {
    Agent,
    Log,
    Recovery,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Fault {
    Kill,
    Pause,
}

#[derive(Parser)]
struct Options {
    #[arg(default_value = "log")]
    component: Component,
    /// Captures per second. Default: 1,333 for the agent, 300,000 for the log, 10,000 for recovery.
    #[arg(long)]
    rate: Option<u64>,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    #[arg(long, default_value_t = 8)]
    shard_count: u16,
    /// The number of agents that load the log.
    #[arg(long, default_value_t = 300)]
    producer_count: u64,
    /// How often each of them appends to each shard, in milliseconds.
    #[arg(long, default_value_t = 500)]
    flush_ms: u64,
    /// The stored size of a capture in the log benchmark. Default: that of a checkout request.
    #[arg(long)]
    capture_bytes: Option<usize>,
    /// The partitions per shard that follow the log during the load, as a live run does.
    #[arg(long, default_value_t = 0)]
    partition_count: u16,
    /// The CPU lists of the three log nodes, separated by slashes.
    #[arg(long, value_delimiter = '/')]
    cpus: Vec<String>,
    /// What happens to the leader of shard 0 after the first second.
    #[arg(long)]
    fault: Option<Fault>,
    /// Limits each direction of each log node's link. It needs new network and mount namespaces.
    #[arg(long)]
    link_mbit: Option<u32>,
    /// The rate of those links from the pause on.
    #[arg(long, requires = "link_mbit")]
    degraded_mbit: Option<u32>,
    /// The MTU of those links.
    #[arg(long, default_value_t = 1500)]
    mtu: u32,
    /// How long a packet may wait in the queue of such a link.
    #[arg(long, default_value_t = 100)]
    queue_ms: u32,
    /// Another build of `shadowtee` to measure.
    #[arg(long)]
    program: Option<std::path::PathBuf>,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

impl Options {
    /// Waits for the measured interval, and injects the fault.
    async fn wait_and_inject_fault(&self, cluster: &Cluster) {
        let end = tokio::time::Instant::now() + Duration::from_secs(self.seconds);
        if let Some(fault) = self.fault {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let signal = match fault {
                Fault::Kill => Signal::KILL,
                Fault::Pause => Signal::STOP,
            };
            cluster.signal(&cluster.get_leader(ShardId(0)).await, signal);
        }
        tokio::time::sleep_until(end).await;
    }
}

/// Returns the cluster's masker, with a dictionary like the one that the log would train.
fn create_trained_masker(cluster: &Cluster) -> Masker {
    let key = Key::load(&cluster.config.masking.key_file).unwrap();
    let mut masker = Masker::new(&key, &Policy::load(&cluster.config.masking.policy_file).unwrap());
    let (mut decoder, mut random) = (PayloadDecoder::new().unwrap(), StdRng::seed_from_u64(3));
    let build_sample = |_| {
        let masked = masker.mask_capture(&corpus::generate_capture(&mut random), Timestamp(0));
        decoder.decompress(masked.unwrap().record()).unwrap().to_vec()
    };
    let samples: Vec<_> = (0..1000).map(build_sample).collect();
    masker.set_dictionary(&zstd::dict::from_samples(&samples, 32 << 10).unwrap()).unwrap();
    masker
}

fn main() {
    let options = Options::parse();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    let results = runtime.unwrap().block_on(async {
        let settings = format!("shard_count = {}", options.shard_count);
        let mut cluster = Cluster::create(&settings, &[corpus::ROUTE, corpus::RULES].concat());
        for (name, cpus) in LOG_NODES.iter().zip(&options.cpus) {
            cluster
                .wrappers
                .insert(name.to_string(), vec!["taskset".into(), "-c".into(), cpus.clone()]);
        }
        if let Some(mbit) = options.link_mbit {
            links::limit_links(&mut cluster, mbit, &options);
        }
        cluster.program = options.program.clone().unwrap_or(cluster.program.clone());
        cluster.start().await;
        match options.component {
            Component::Agent => agent::measure_agent(&mut cluster, &options).await,
            Component::Log => log::measure_log(&cluster, &options).await,
            Component::Recovery => recovery::measure_recovery(&mut cluster, &options).await,
        }
    });
    println!("{results}");
}
