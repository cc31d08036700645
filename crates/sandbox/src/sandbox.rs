//! The public handle.

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use rustix::net::RecvFlags;
use shadowtee_interceptor::server::Settings;
use shadowtee_interceptor::{InterceptorEvents, ServerCertificate};
use tokio::net::{TcpListener, TcpStream};
use tokio::process::Child;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use crate::clock::{RecurringTimer, TimerSnapshot, VirtualClock};
use crate::error::{Result, SandboxError, SetupContext};
use crate::helpers::Helper;
use crate::idle::{IdleWatch, ProcessTable, ProcessTree};
use crate::launch::Launch;
use crate::namespace::Namespace;
use crate::self_check::run_self_check;
use crate::spawner::ControlSocket;
use crate::{KernelRefusal, Process, ProcessSpec, SandboxSpec, Service};

const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(10);

/// A network namespace with only `lo`, its interceptor and its sandbox services.
///
/// Clones share the sandbox. Dropping the last one ends its own processes. Each [`Process`] and
/// [`Service`] ends when its own handle is dropped, and stays confined until then.
#[derive(Clone)]
pub struct Sandbox {
    pub(crate) namespace: Arc<Namespace>,
    failure: watch::Receiver<Option<String>>,
    _backlog_watch: Arc<IdleWatch>,
    /// When the interceptor last answered a heartbeat.
    heard_at: watch::Receiver<std::time::Instant>,
    _monitor: Arc<AbortOnDropHandle<()>>,
}

impl Sandbox {
    /// Creates a sandbox, checks that nothing in it reaches the host, and starts its services.
    ///
    /// The caller polls the returned events to answer calls, or drops them to refuse all calls.
    pub async fn create(spec: SandboxSpec) -> Result<(Self, InterceptorEvents)> {
        // Without cgroups, the launcher's own limits still apply.
        let _ = crate::prepare_cgroups();
        let (namespace, holder, listeners) = Namespace::create(spec).await?;
        let namespace = Arc::new(namespace);
        run_self_check(&namespace).await?;
        // The first descriptor is the log of refused packets, and the probe's are not the service's.
        while rustix::net::recv(&listeners[0], &mut [0; 1], RecvFlags::DONTWAIT).is_ok() {}
        let (interceptor, control, events) = start_interceptor(&namespace, listeners).await?;
        let mut services = Vec::new();
        for (name, config) in &namespace.spec.egress.services {
            let service = Service::start_in(namespace.clone(), config, Vec::new()).await;
            services.push((
                name.clone(),
                service.describe(format_args!("start egress.service.{name}"))?,
            ));
        }
        let (failure_sender, failure) = watch::channel(None);
        let (heard_sender, heard_at) = watch::channel(std::time::Instant::now());
        let monitor = tokio::spawn(async move {
            let (mut holder, mut interceptor) = (holder, interceptor);
            let cause = tokio::select! {
                biased;
                cause = wait_for_first_exit(&mut holder, &mut interceptor, &services) => cause,
                cause = wait_for_missed_heartbeat(&control, heard_sender) => cause,
            };
            failure_sender.send_replace(Some(cause));
        });
        let (event_backlog, clock) = (events.get_backlog(), namespace.clock.clone());
        let backlog_watch = namespace.idle_monitor.watch_backlog(move || {
            clock.as_deref().is_some_and(VirtualClock::fire_due_timers) || !event_backlog.is_empty()
        });
        let sandbox = Self {
            namespace,
            failure,
            heard_at,
            _backlog_watch: Arc::new(backlog_watch),
            _monitor: Arc::new(AbortOnDropHandle::new(monitor)),
        };
        Ok((sandbox, events))
    }

    /// Starts a process. An error inside the sandbox, such as a missing program, appears on its
    /// stderr with exit status 1.
    pub async fn spawn_process(&self, spec: ProcessSpec) -> Result<Process> {
        let pipes_stdin = spec.pipes_stdin;
        let launch = Launch::prepare(self.namespace.clone(), spec).await?;
        if pipes_stdin { launch.spawn_with_stdin_pipe().await } else { launch.spawn(None).await }
    }

    /// Connects to `address` inside the sandbox, with `TCP_NODELAY` set. A failure is not counted
    /// as a refusal.
    pub async fn connect(&self, address: SocketAddr) -> Result<TcpStream> {
        self.namespace.connect(address).await
    }

    /// Listens on `address` inside the sandbox. Accepted connections have `TCP_NODELAY` set. The idle
    /// check knows about their data only through [`Self::watch_backlog`].
    pub async fn listen(&self, address: SocketAddr) -> Result<TcpListener> {
        self.namespace.listen(address).await
    }

    /// Returns where a server must listen to be reached at the [`SandboxSpec::store_addresses`] of `key`.
    pub fn get_store_address(&self, key: &str) -> Option<SocketAddr> {
        self.namespace.plan.store_addresses.get(key).copied()
    }

    /// Issues a certificate for the hosts of all production addresses of the stores.
    pub fn issue_database_certificate(&self) -> Result<ServerCertificate> {
        let hosts = self.namespace.plan.database_hosts.clone();
        self.namespace
            .authority
            .issue_certificate(hosts)
            .describe("issue the database's certificate")
    }

    /// Returns what the kernel has refused since the last call. It costs a few milliseconds.
    pub async fn take_kernel_refusals(&self) -> Result<Vec<KernelRefusal>> {
        self.namespace.take_kernel_refusals().await
    }

    /// Returns the name of each `egress.service` to which sandboxed processes have sent data since the
    /// last call, with the payload bytes. It costs a few milliseconds if there is such a service.
    pub async fn take_service_traffic(&self) -> Result<Vec<(String, u64)>> {
        self.namespace.take_service_traffic().await
    }

    /// Sets the wall clock of every process. It reads `time` now, runs unless time is
    /// frozen, and stops at `ceiling`. It may step backward. Both are clamped to the years 1970 to 2255.
    /// Has no effect without [`SandboxSpec::clock_start`].
    pub fn set_clock(&self, time: SystemTime, ceiling: Option<SystemTime>) {
        if let Some(clock) = &self.namespace.clock {
            clock.set_time(time, ceiling);
        }
    }

    /// Returns the time that sandboxed processes see.
    pub fn read_clock(&self) -> SystemTime {
        self.namespace.read_clock()
    }

    fn get_timer_clock(&self) -> Option<&VirtualClock> {
        self.namespace.clock.as_deref().filter(|_| self.namespace.spec.has_virtual_timers)
    }

    /// Stops the monotonic clocks at the next whole millisecond, and the wall clock with them. No later
    /// timer fires. Like the next five methods, it has no effect without
    /// [`SandboxSpec::has_virtual_timers`].
    pub fn freeze_time(&self) {
        if let Some(clock) = self.get_timer_clock() {
            clock.freeze_time();
        }
    }

    /// Lets the clocks run at real speed from where they are, and timers fire on their own.
    pub fn resume_time(&self) {
        if let Some(clock) = self.get_timer_clock() {
            clock.resume_time();
        }
    }

    /// Returns the virtual time until the earliest timer that is not deferred. It is exact, and not zero, while
    /// the sandbox is frozen and idle. It makes no system call.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.get_timer_clock()?.get_next_deadline()
    }

    /// Returns the pending timers, the deferred ones included. It is exact while the sandbox is frozen and idle.
    pub fn read_timers(&self) -> TimerSnapshot {
        self.get_timer_clock().map(VirtualClock::read_timers).unwrap_or_default()
    }

    /// Keeps the timers that `is_deferred` selects from firing, until the next call of this method or of
    /// [`Self::resume_time`]. A wait can still end with an event.
    pub fn defer_timers(&self, is_deferred: impl Fn(&RecurringTimer) -> bool) {
        if let Some(clock) = self.get_timer_clock() {
            clock.defer_timers(is_deferred);
        }
    }

    /// Moves all clocks forward by `step`, and fires the timers that are then due, all at once. The
    /// sandbox is not idle until their work is done.
    pub async fn advance_time(&self, step: Duration) {
        if let Some(clock) = self.get_timer_clock() {
            clock.advance_time(step);
        }
    }

    /// Adds the threads of the process `host_pid` to the idle check. An ended process is idle.
    pub fn watch_process(&self, host_pid: u32) -> Result<IdleWatch> {
        let proc_directory = std::fs::File::open("/proc").describe("open /proc")?;
        let tree = ProcessTree::for_process(Arc::new(proc_directory.into()), host_pid);
        Ok(self.namespace.idle_monitor.watch_tree(tree))
    }

    /// The same for the process of another sandbox's `table` to which `getpid` returns `inner_pid`.
    pub fn watch_process_in(&self, table: &ProcessTable, inner_pid: u32) -> Result<IdleWatch> {
        let tree = table.find_process(inner_pid);
        let tree = tree.describe(format_args!("find the sandboxed process {inner_pid}"))?;
        Ok(self.namespace.idle_monitor.watch_tree(tree))
    }

    /// Keeps the sandbox busy while `has_backlog` returns true. It must do so from when a sandboxed
    /// process has sent work until the answer is in that process's socket. Each check calls it twice.
    pub fn watch_backlog(
        &self,
        has_backlog: impl Fn() -> bool + Send + Sync + 'static,
    ) -> IdleWatch {
        self.namespace.idle_monitor.watch_backlog(has_backlog)
    }

    /// Waits until every thread of every process in the sandbox is asleep, the interceptor's included,
    /// and each [`InterceptorEvents`] event has been received and answered. Returns false after
    /// `timeout`; a zero timeout checks once. A thread that waits for a timer is asleep.
    ///
    /// With virtual timers, the checks run on the caller's thread. Before it returns true, that thread's
    /// other tasks have been woken for the I/O on each connection and on each service's output.
    ///
    /// The events must be polled meanwhile, or have been dropped. Cancel safe.
    pub async fn wait_until_idle(&self, timeout: Duration) -> bool {
        self.namespace.idle_monitor.wait_until_idle(timeout).await
    }

    /// Returns about how many bytes of memory the processes of the idle check use, without mapped files.
    pub fn measure_memory(&self) -> u64 {
        self.namespace.idle_monitor.measure_memory()
    }

    /// Whether the interceptor has missed a heartbeat, so that calls may be waiting for it.
    pub fn is_interceptor_stalled(&self) -> bool {
        self.heard_at.borrow().elapsed() > HEARTBEAT_INTERVAL * 2
    }

    /// Waits until the holder, the interceptor or a sandbox service has ended, or the interceptor has
    /// stalled for 10 s. Processes stay confined after that, but their results no longer say anything
    /// about the candidate.
    pub async fn wait_for_failure(&self) -> SandboxError {
        let mut failure = self.failure.clone();
        let cause = failure.wait_for(Option::is_some).await.ok().and_then(|cause| cause.clone());
        SandboxError::Broken(cause.unwrap_or_else(|| "its runtime has shut down".into()))
    }
}

async fn start_interceptor(
    namespace: &Arc<Namespace>,
    listeners: Vec<OwnedFd>,
) -> Result<(Process, ControlSocket, InterceptorEvents)> {
    let create_sockets = || {
        let (control, server_control) = UnixStream::pair()?;
        let (events, server_events) = UnixStream::pair()?;
        let events = InterceptorEvents::new(events, namespace.undeclared_names.clone())?;
        std::io::Result::Ok((ControlSocket::new(control)?, server_control, events, server_events))
    };
    let (control, server_control, events, server_events) =
        create_sockets().describe("create the interceptor's sockets")?;
    let launch = Launch::prepare_helper(namespace.clone(), Helper::Interceptor, Vec::new()).await?;
    let process = launch.spawn(Some(server_control.into())).await?;
    let settings = Settings {
        destinations: namespace.plan.destinations.clone(),
        stubs: namespace.spec.egress.stubs.clone(),
        authority: namespace.authority.clone(),
        resolves_undeclared_names: namespace.spec.service.is_some(),
    };
    let descriptors = [server_events.into()].into_iter().chain(listeners).map(Arc::new).collect();
    match control.call::<()>(settings, descriptors).await {
        Ok(_) => Ok((process, control, events)),
        Err(error) => Err(process.explain_helper_failure(error).await),
    }
}

async fn wait_for_missed_heartbeat(
    control: &ControlSocket,
    heard_at: watch::Sender<std::time::Instant>,
) -> String {
    let _ = control.set_timeout(HEARTBEAT_TIMEOUT);
    while control.call::<()>((), Vec::new()).await.is_ok() {
        heard_at.send_replace(std::time::Instant::now());
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
    }
    format!("its interceptor ended or did not respond for {HEARTBEAT_TIMEOUT:?}")
}

async fn wait_for_first_exit(
    holder: &mut Child,
    interceptor: &mut Process,
    services: &[(String, Service)],
) -> String {
    let describe_exit = |name: &str, status: Option<std::process::ExitStatus>| {
        let status = status.map_or("unknown status".into(), |status| status.to_string());
        format!("{name} ended ({status})")
    };
    let mut exits = vec![
        holder.wait().map(|status| describe_exit("its holder process", status.ok())).boxed(),
        interceptor.wait().map(|status| describe_exit("its interceptor", status.ok())).boxed(),
    ];
    // A restarted dependency has lost the sessions' earlier writes.
    exits.extend(services.iter().map(|(name, service)| {
        async move {
            let _ = service.subscribe().wait_for(|status| status.crash_count > 0).await;
            describe_exit(&format!("egress.service.{name}"), service.get_status().last_exit)
        }
        .boxed()
    }));
    futures::future::select_all(exits).await.0
}
