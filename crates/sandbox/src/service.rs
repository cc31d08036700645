//! A server in a sandbox: migration, readiness and restarts.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, select_all, try_join_all};
use parking_lot::Mutex;
use shadowtee_config::{ProcessConfig, ServiceConfig};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::cpu_time::CpuMeter;
use crate::error::{Result, SandboxError, SetupContext};
use crate::logs::{LogBuffer, LogLines};
use crate::namespace::Namespace;
use crate::program::{Program, RunningProgram};
use crate::{GeneratedFile, ProcessSpec, Sandbox};

/// The delay before a restart doubles while the service fails to become ready.
const MIN_RESTART_DELAY: Duration = Duration::from_millis(50);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);
const ERROR_LINE_COUNT: usize = 20;

/// The state of a [`Service`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServiceStatus {
    /// Whether each current process has passed its readiness probe and is still running.
    pub is_ready: bool,
    /// How often a process has ended since the service first became ready, with any status. A
    /// [`restart`](Service::restart) does not count.
    pub crash_count: u64,
    /// The status of the last crash.
    pub last_exit: Option<ExitStatus>,
}

/// A supervised server with its declared processes. When one ends, all start again. They are killed when
/// this handle is dropped.
pub struct Service {
    namespace: Arc<Namespace>,
    address: SocketAddr,
    state: Arc<SharedState>,
    logs: LogBuffer,
    image_digest: Option<String>,
    stop_token: CancellationToken,
    supervisor_task: AbortOnDropHandle<()>,
}

/// What a [`Service`] shares with its supervisor.
struct SharedState {
    status: watch::Sender<ServiceStatus>,
    /// Cancelled to kill the current instance. `is_ready` is only set under its lock.
    restart_token: Mutex<CancellationToken>,
    cpu_meter: Mutex<CpuMeter>,
}

impl Service {
    /// Runs the migration, starts the command and waits until it is ready. Both see `files`.
    pub async fn start(
        sandbox: &Sandbox,
        config: &ServiceConfig,
        files: Vec<GeneratedFile>,
    ) -> Result<Self> {
        Self::start_in(sandbox.namespace.clone(), config, files).await
    }

    /// Runs only the migration.
    pub async fn migrate(sandbox: &Sandbox, config: &ServiceConfig) -> Result<()> {
        Supervisor::migrate(sandbox.namespace.clone(), config, Vec::new()).await.map(drop)
    }

    pub(crate) async fn start_in(
        namespace: Arc<Namespace>,
        config: &ServiceConfig,
        files: Vec<GeneratedFile>,
    ) -> Result<Self> {
        let supervisor = Supervisor::migrate(namespace.clone(), config, files).await?;
        let (address, logs) =
            (SocketAddr::from((Ipv4Addr::LOCALHOST, config.port)), supervisor.logs.clone());
        let mut instance = supervisor.spawn_instance().await?;
        supervisor.wait_until_ready(&mut instance).await?;
        let state = Arc::new(SharedState {
            status: watch::Sender::new(ServiceStatus { is_ready: true, ..Default::default() }),
            restart_token: Mutex::default(),
            cpu_meter: instance.create_cpu_meter().into(),
        });
        let (image_digest, stop_token) =
            (supervisor.programs[0].launch.get_image_digest(), CancellationToken::new());
        let task = tokio::spawn(supervisor.supervise(instance, state.clone(), stop_token.clone()));
        Ok(Self {
            namespace,
            address,
            state,
            logs,
            image_digest,
            stop_token,
            supervisor_task: AbortOnDropHandle::new(task),
        })
    }

    /// The digest of the image's configuration, which container tools show as the image ID.
    pub fn image_digest(&self) -> Option<&str> {
        self.image_digest.as_deref()
    }

    /// Returns the current state. A connection breaks a few milliseconds before the crash that broke
    /// it appears here.
    pub fn get_status(&self) -> ServiceStatus {
        *self.state.status.borrow()
    }

    /// Returns a receiver of state changes.
    pub fn subscribe(&self) -> watch::Receiver<ServiceStatus> {
        self.state.status.subscribe()
    }

    /// Waits until the service is ready, which is never if every restart fails.
    pub async fn wait_until_ready(&self) {
        let _ = self.subscribe().wait_for(|status| status.is_ready).await;
    }

    /// Connects to the service's port.
    pub async fn connect(&self) -> Result<TcpStream> {
        self.namespace.connect(self.address).await
    }

    /// Starts the interval that [`measure_cpu_time`](Self::measure_cpu_time) covers.
    pub fn start_cpu_measurement(&self) {
        self.state.cpu_meter.lock().start();
    }

    /// Returns the CPU time of the service's long-lived processes, or `None` if it is unknown.
    pub fn measure_cpu_time(&self) -> Option<Duration> {
        self.state.cpu_meter.lock().measure()
    }

    /// Returns the output since the last call, at most 256 KiB.
    pub fn take_log_lines(&self) -> LogLines {
        self.logs.take_lines()
    }

    /// Kills the service's processes and starts the command again, without the migration. The service is
    /// not ready from this call until a process that started after it is.
    pub fn restart(&self) {
        let restart_token = self.state.restart_token.lock();
        restart_token.cancel();
        self.state.status.send_modify(|status| status.is_ready = false);
    }

    /// Kills the service and waits until its processes have ended.
    pub async fn stop(self) {
        self.stop_token.cancel();
        let _ = self.supervisor_task.await;
    }
}

struct Supervisor {
    namespace: Arc<Namespace>,
    /// The service's `command`, then its declared processes.
    programs: Vec<Program>,
    startup_timeout: Duration,
    logs: LogBuffer,
}

/// One run of each program, in their order.
struct Instance(Vec<RunningProgram>);

impl Instance {
    fn create_cpu_meter(&self) -> CpuMeter {
        CpuMeter::new(self.0.iter().filter_map(|program| program.process.launcher.id()).collect())
    }

    /// Waits for the first process that ends, and returns its index and status.
    async fn wait_for_exit(&mut self) -> (usize, std::io::Result<ExitStatus>) {
        let exits = self.0.iter_mut().map(|program| Box::pin(program.process.wait()));
        let (status, index, _) = select_all(exits).await;
        (index, status)
    }

    /// Kills the processes that still run, and waits for the end of their output.
    async fn finish(&mut self) {
        join_all(self.0.iter_mut().map(RunningProgram::finish)).await;
    }
}

impl Supervisor {
    /// Prepares the launch of the service, and runs its migration if it has one.
    async fn migrate(
        namespace: Arc<Namespace>,
        config: &ServiceConfig,
        files: Vec<GeneratedFile>,
    ) -> Result<Self> {
        let (spec, processes) = (ProcessSpec { files, ..config.into() }, config.list_processes());
        let migration =
            ProcessConfig { command: config.migration_command.clone(), ..processes[0].clone() };
        let prepare = |process| Program::prepare(namespace.clone(), spec.clone(), process);
        let supervisor = Self {
            programs: try_join_all(processes.into_iter().map(prepare)).await?,
            namespace: namespace.clone(),
            startup_timeout: config.startup_timeout,
            logs: LogBuffer::default(),
        };
        if !migration.command.is_empty() {
            supervisor.run_migration(&prepare(migration).await?).await?;
        }
        Ok(supervisor)
    }

    async fn spawn_instance(&self) -> Result<Instance> {
        try_join_all(self.programs.iter().map(|it| it.spawn(&self.logs))).await.map(Instance)
    }

    async fn fail_startup(&self, instance: &mut Instance, message: String) -> Result<()> {
        instance.finish().await;
        Err(SandboxError::Startup {
            message,
            log_lines: self.logs.copy_last_lines(ERROR_LINE_COUNT),
        })
    }

    async fn run_migration(&self, program: &Program) -> Result<()> {
        let mut instance = Instance(vec![program.spawn(&self.logs).await?]);
        let problem = match timeout(self.startup_timeout, instance.wait_for_exit()).await {
            Ok((_, status)) => match status.describe("wait for the migration")? {
                status if status.success() => {
                    instance.finish().await;
                    return Ok(());
                }
                status => format!("failed ({status})"),
            },
            Err(_) => format!("did not finish within startup_timeout ({:?})", self.startup_timeout),
        };
        let message = format!("the migration `{}` {problem}", program.launch.format_command());
        self.fail_startup(&mut instance, message).await
    }

    async fn wait_until_ready(&self, instance: &mut Instance) -> Result<()> {
        let mut probes = Vec::from_iter(instance.0.iter().map(|it| it.probe.clone()));
        let mut pending_index = 0;
        let probe_all = async {
            for (index, probe) in probes.iter_mut().enumerate() {
                pending_index = index;
                probe.wait_until_ready(&self.namespace).await?;
            }
            Ok(())
        };
        let exit = tokio::select! {
            result = probe_all => return result,
            exit = instance.wait_for_exit() => Some(exit),
            () = sleep(self.startup_timeout) => None,
        };
        let (index, problem) = match exit {
            Some((index, status)) => {
                let status = status.describe("wait for the service")?;
                (index, format!("ended before it was ready ({status})"))
            }
            None => (pending_index, probes[pending_index].describe_timeout(self.startup_timeout)),
        };
        let command = self.programs[index].launch.format_command();
        self.fail_startup(instance, format!("`{command}` {problem}")).await
    }

    async fn supervise(
        self,
        mut instance: Instance,
        state: Arc<SharedState>,
        stop_token: CancellationToken,
    ) {
        stop_token.run_until_cancelled(self.restart_after_crashes(&mut instance, &state)).await;
        instance.finish().await;
    }

    async fn restart_after_crashes(&self, instance: &mut Instance, state: &SharedState) {
        let mut restart_delay = MIN_RESTART_DELAY;
        let mut restart_token = state.restart_token.lock().clone();
        loop {
            let exit = restart_token.run_until_cancelled(instance.wait_for_exit()).await;
            let mut has_failed = exit.is_some();
            if let Some((_, exit)) = exit {
                state.status.send_modify(|status| {
                    let crash_count = status.crash_count + 1;
                    *status = ServiceStatus { is_ready: false, crash_count, last_exit: exit.ok() };
                });
            }
            instance.finish().await;
            *instance = loop {
                if has_failed {
                    sleep(restart_delay).await;
                    restart_delay = (restart_delay * 2).min(MAX_RESTART_DELAY);
                }
                restart_token = CancellationToken::new();
                *state.restart_token.lock() = restart_token.clone();
                match self.spawn_instance().await {
                    Ok(instance) => break instance,
                    Err(error) => tracing::warn!(%error, "cannot restart a sandboxed service"),
                }
                has_failed = true;
            };
            match restart_token.run_until_cancelled(self.wait_until_ready(instance)).await {
                Some(Ok(())) => {
                    restart_delay = MIN_RESTART_DELAY;
                    *state.cpu_meter.lock() = instance.create_cpu_meter();
                    let restart_token = state.restart_token.lock();
                    state
                        .status
                        .send_modify(|status| status.is_ready = !restart_token.is_cancelled());
                }
                Some(Err(_)) => instance.finish().await,
                None => {}
            }
        }
    }
}
