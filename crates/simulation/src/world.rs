//! Hosts and the loop that steps them.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use shadowtee_replication::{Member, Node};
use shadowtee_rpc::{Listener, Role, Router, Server, Transport};
use tokio::runtime::Runtime;

use crate::disk::SimulatedDisk;
use crate::network::{Interface, Links, PLACEHOLDER_ADDRESS};

const STEP_MS: u64 = 2;

/// What a host's program gets each time that it starts.
pub struct HostContext {
    /// The host's index in its [`World`].
    pub index: usize,
    /// A node on the host's disk, whose peer methods are being served.
    pub node: Node,
    /// A generator for this start of the program.
    pub rng: SmallRng,
}

/// A host's program. When it returns, the host is restarted, as a service manager would do.
type Program = Box<dyn Fn(HostContext) -> BoxFuture<'static, ()>>;

pub(crate) struct Process {
    runtime: Runtime,
    main_task: tokio::task::JoinHandle<()>,
    /// Disk jobs and when they run.
    jobs: Vec<(u64, Box<dyn FnOnce() + Send>)>,
    /// Time that has passed on the host's clock and that its runtime has not seen yet.
    pub clock_debt: Duration,
}

pub(crate) struct Host {
    pub name: String,
    pub disk: SimulatedDisk,
    pub process: Option<Process>,
    pub is_paused: bool,
    pub clock_rate: f64,
    pub max_disk_latency_ms: u64,
    /// Whether the failure that the disk counts down to is a power loss or only a kill.
    pub is_power_failing: bool,
    pub restart_ms: u64,
}

/// A set of hosts that all run one program.
pub struct World {
    pub(crate) hosts: Vec<Host>,
    pub(crate) links: Arc<Mutex<Links>>,
    /// The source of every random choice.
    pub rng: SmallRng,
    pub(crate) now_ms: u64,
    /// The reasons for which a node may abort without failing the test.
    pub(crate) tolerated_aborts: Vec<&'static str>,
    program: Program,
    trace: DefaultHasher,
}

impl World {
    /// Returns the name and address of the host at `index`.
    pub fn get_member(index: usize) -> Member {
        Member { name: format!("host-{index}"), address: format!("host-{index}") }
    }

    /// Creates `host_count` hosts with empty disks. They start at the first step.
    pub fn new<F: Future<Output = ()> + Send + 'static>(
        seed: u64,
        host_count: usize,
        program: impl Fn(HostContext) -> F + 'static,
    ) -> Self {
        let create_host = |index| Host {
            name: Self::get_member(index).name,
            disk: SimulatedDisk::default(),
            process: None,
            is_paused: false,
            clock_rate: 1.0,
            max_disk_latency_ms: STEP_MS,
            is_power_failing: false,
            restart_ms: 0,
        };
        Self {
            hosts: (0..host_count).map(create_host).collect(),
            links: Arc::default(),
            rng: SmallRng::seed_from_u64(seed),
            now_ms: 0,
            tolerated_aborts: Vec::new(),
            program: Box::new(move |context| Box::pin(program(context))),
            trace: DefaultHasher::new(),
        }
    }

    /// The true time since the start.
    pub fn elapsed(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    /// Returns a hash of the network traffic so far, which differs if two runs diverge.
    pub fn get_trace_hash(&self) -> u64 {
        self.trace.finish()
    }

    /// Steps all hosts for `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        let end = self.elapsed() + duration;
        while self.elapsed() < end {
            self.step_hosts();
        }
    }

    /// Steps all hosts until `is_done`, and returns false if `timeout` passes first.
    #[must_use]
    pub fn run_until(&mut self, timeout: Duration, mut is_done: impl FnMut() -> bool) -> bool {
        let end = self.elapsed() + timeout;
        while self.elapsed() < end {
            if is_done() {
                return true;
            }
            self.run_for(Duration::from_millis(10));
        }
        false
    }

    /// Stops or resumes the execution of the host at `index`. Its clock keeps running.
    pub fn set_paused(&mut self, index: usize, is_paused: bool) {
        self.hosts[index].is_paused = is_paused;
    }

    /// Makes each disk job of the host at `index` take a random time up to `max_latency`.
    pub fn set_disk_latency(&mut self, index: usize, max_latency: Duration) {
        self.hosts[index].max_disk_latency_ms = max_latency.as_millis() as u64;
    }

    /// Limits how much the files of the host at `index` may still grow. Its disk has 1 GiB.
    pub fn set_free_bytes(&mut self, index: usize, free_bytes: u64) {
        self.hosts[index].disk.0.lock().free_bytes = Some(free_bytes);
    }

    /// Returns what remains after [`World::set_free_bytes`].
    pub fn get_free_bytes(&self, index: usize) -> Option<u64> {
        self.hosts[index].disk.0.lock().free_bytes
    }

    /// Limits each direction of each connection to `bytes_per_second`.
    pub fn set_link_rate(&mut self, bytes_per_second: u64) {
        self.links.lock().bytes_per_second = Some(bytes_per_second);
    }

    /// Blocks all links of the host at `index`, and unblocks all others.
    pub fn isolate_host(&mut self, index: usize) {
        let name = &self.hosts[index].name;
        let links = self.hosts.iter().map(|other| other.name.clone());
        self.links.lock().blocked = links
            .flat_map(|other| [(name.clone(), other.clone()), (other, name.clone())])
            .collect();
    }

    /// Ends the host's process, and starts it again after `downtime`. With `is_power_loss`, its
    /// unsynced writes and volatile files are lost too.
    pub fn crash_host(&mut self, index: usize, is_power_loss: bool, downtime: Duration) {
        let host = &mut self.hosts[index];
        host.process = None;
        host.is_paused = false;
        host.restart_ms = self.now_ms + downtime.as_millis() as u64;
        // Dropped outside the lock, because a job may own the last handle of a file.
        let jobs = std::mem::take(&mut host.disk.0.lock().jobs);
        drop(jobs);
        let mut disk = host.disk.0.lock();
        (disk.operations_until_failure, disk.is_failed, disk.abort_reason) = (None, false, None);
        if is_power_loss {
            disk.durable_image.lose_power(&mut self.rng);
            disk.volatile_image = Default::default();
        }
    }

    fn step_hosts(&mut self) {
        self.now_ms += STEP_MS;
        let delivered_bytes = self.links.lock().deliver_chunks(self.now_ms, &mut self.rng);
        delivered_bytes.hash(&mut self.trace);
        for index in 0..self.hosts.len() {
            let _span = tracing::error_span!("host", index, ms = self.now_ms).entered();
            if self.hosts[index].process.is_none() && self.now_ms >= self.hosts[index].restart_ms {
                self.start_process(index);
            }
            self.step_process(index);
        }
    }

    fn start_process(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().expect("a runtime starts");
        let guard = runtime.enter();
        let interface = Arc::new(Interface { host: host.name.clone(), links: self.links.clone() });
        let transport = Transport::with_network(Role::Log, None, interface.clone());
        let listener: Listener = transport.wrap_acceptor(interface.listen(), PLACEHOLDER_ADDRESS);
        let node = Node::with_disk(&host.name, Arc::new(host.disk.clone()), &transport);
        let mut router = Router::new();
        node.add_methods(&mut router);
        let program =
            (self.program)(HostContext { index, node, rng: SmallRng::from_rng(&mut self.rng) });
        drop(guard);
        let main_task = runtime.spawn(async move {
            let _server: Server = listener.serve(router);
            program.await;
        });
        host.process =
            Some(Process { runtime, main_task, jobs: Vec::new(), clock_debt: Duration::ZERO });
    }

    fn step_process(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let Some(process) = &mut host.process else { return };
        process.clock_debt += Duration::from_millis(STEP_MS).mul_f64(host.clock_rate);
        if host.is_paused {
            return;
        }
        for job in host.disk.0.lock().jobs.drain(..) {
            process
                .jobs
                .push((self.now_ms + self.rng.random_range(0..=host.max_disk_latency_ms), job));
        }
        for (_, job) in process.jobs.extract_if(.., |(due_ms, _)| *due_ms <= self.now_ms) {
            let _guard = process.runtime.enter();
            job();
        }
        let is_failed = host.disk.0.lock().is_failed;
        if !is_failed && let Some(jump) = process.clock_debt.checked_sub(Duration::from_millis(1)) {
            let jump = Duration::from_millis(jump.as_millis() as u64);
            process.clock_debt -= jump + Duration::from_millis(1);
            process.runtime.block_on(async {
                tokio::time::advance(jump).await;
                // A paused clock advances only when no task can run, so this drains the host.
                tokio::time::sleep(Duration::from_millis(1)).await;
            });
        }
        let abort_reason = host.disk.0.lock().abort_reason.clone();
        if let Some(reason) = abort_reason.as_ref().filter(|_| !is_failed) {
            let is_tolerated = self.tolerated_aborts.iter().any(|text| reason.contains(text));
            assert!(is_tolerated, "{} aborted: {reason}", host.name);
        }
        if is_failed || abort_reason.is_some() || process.main_task.is_finished() {
            let is_power_loss = is_failed && host.is_power_failing;
            let downtime = Duration::from_millis(self.rng.random_range(10..1500));
            self.crash_host(index, is_power_loss, downtime);
        }
    }
}
