//! A server in a sandbox: migration, readiness and restarts.

use std::net::{Ipv4Addr, SocketAddr};
use std::process::ExitStatus;
use std::sync::Arc;
use std::time::Duration;

use http_body_util::Empty;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use shadowtee_config::ServiceConfig;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::error::{Result, SandboxError, SetupContext};
use crate::launch::Launch;
use crate::logs::{LogBuffer, LogLines};
use crate::namespace::Namespace;
use crate::{GeneratedFile, Process, ProcessSpec, Sandbox};

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay before a restart doubles while the service fails to become ready.
const MIN_RESTART_DELAY: Duration = Duration::from_millis(50);
const MAX_RESTART_DELAY: Duration = Duration::from_secs(5);
const ERROR_LINE_COUNT: usize = 20;

/// The state of a [`Service`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ServiceStatus {
    /// Whether the current process has passed its readiness probe and is still running.
    pub is_ready: bool,
    /// How often the process has ended since it first became ready, with any status. A
    /// [`restart`](Service::restart) does not count.
    pub crash_count: u64,
    /// The status of the last crash.
    pub last_exit: Option<ExitStatus>,
}

/// A supervised server. It is killed when this handle is dropped.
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
        let (address, logs) = (supervisor.address, supervisor.logs.clone());
        let mut instance = supervisor.spawn_instance(&supervisor.launch).await?;
        supervisor.wait_until_ready(&mut instance).await?;
        let state = Arc::new(SharedState {
            status: watch::Sender::new(ServiceStatus { is_ready: true, ..Default::default() }),
            restart_token: Mutex::default(),
        });
        let (image_digest, stop_token) =
            (supervisor.launch.get_image_digest(), CancellationToken::new());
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
    launch: Launch,
    address: SocketAddr,
    readiness_path: Option<String>,
    startup_timeout: Duration,
    logs: LogBuffer,
}

/// One run of a command.
struct Instance {
    process: Process,
    log_task: AbortOnDropHandle<()>,
}

impl Instance {
    /// Kills the process if it still runs, and waits for the end of its output.
    async fn finish(&mut self) {
        let _ = self.process.kill().await;
        if !self.log_task.is_finished() {
            let _ = (&mut self.log_task).await;
        }
    }
}

impl Supervisor {
    /// Prepares the launch of the service, and runs its migration if it has one.
    async fn migrate(
        namespace: Arc<Namespace>,
        config: &ServiceConfig,
        files: Vec<GeneratedFile>,
    ) -> Result<Self> {
        let spec = ProcessSpec { files, ..config.into() };
        let supervisor = Self {
            launch: Launch::prepare(namespace.clone(), spec.clone()).await?,
            namespace,
            address: SocketAddr::from((Ipv4Addr::LOCALHOST, config.port)),
            readiness_path: config.readiness_path.clone(),
            startup_timeout: config.startup_timeout,
            logs: LogBuffer::default(),
        };
        if !config.migration_command.is_empty() {
            supervisor
                .run_migration(ProcessSpec { command: config.migration_command.clone(), ..spec })
                .await?;
        }
        Ok(supervisor)
    }

    async fn spawn_instance(&self, launch: &Launch) -> Result<Instance> {
        let mut process = launch.spawn(None).await?;
        let (logs, stdout, stderr) =
            (self.logs.clone(), process.take_stdout(), process.take_stderr());
        let log_task = tokio::spawn(async move {
            tokio::join!(logs.collect_output(stdout), logs.collect_output(stderr));
        });
        Ok(Instance { process, log_task: AbortOnDropHandle::new(log_task) })
    }

    async fn fail_startup(&self, instance: &mut Instance, message: String) -> Result<()> {
        instance.finish().await;
        Err(SandboxError::Startup {
            message,
            log_lines: self.logs.copy_last_lines(ERROR_LINE_COUNT),
        })
    }

    async fn run_migration(&self, spec: ProcessSpec) -> Result<()> {
        let launch = Launch::prepare(self.namespace.clone(), spec).await?;
        let mut instance = self.spawn_instance(&launch).await?;
        let problem = match timeout(self.startup_timeout, instance.process.wait()).await {
            Ok(status) => match status.describe("wait for the migration")? {
                status if status.success() => {
                    instance.finish().await;
                    return Ok(());
                }
                status => format!("failed ({status})"),
            },
            Err(_) => format!("did not finish within startup_timeout ({:?})", self.startup_timeout),
        };
        self.fail_startup(
            &mut instance,
            format!("the migration `{}` {problem}", launch.format_command()),
        )
        .await
    }

    async fn wait_until_ready(&self, instance: &mut Instance) -> Result<()> {
        let deadline = Instant::now() + self.startup_timeout;
        let problem = tokio::select! {
            result = self.probe_until_ready() => return result,
            status = instance.process.wait() => {
                format!("ended before it was ready ({})", status.describe("wait for the service")?)
            }
            () = tokio::time::sleep_until(deadline) => {
                let (address, timeout) = (self.address, self.startup_timeout);
                let path = self.readiness_path.as_deref().unwrap_or_default();
                format!("was not ready at {address}{path} within startup_timeout ({timeout:?})")
            }
        };
        self.fail_startup(instance, format!("`{}` {problem}", self.launch.format_command())).await
    }

    async fn probe_until_ready(&self) -> Result<()> {
        loop {
            match (self.namespace.connect(self.address).await, &self.readiness_path) {
                (Ok(_), None) => return Ok(()),
                (Ok(stream), Some(path)) => {
                    let status =
                        timeout(PROBE_TIMEOUT, request_status(stream, self.address, path)).await;
                    if status.ok().flatten().is_some_and(|status| status.is_success()) {
                        return Ok(());
                    }
                }
                (Err(SandboxError::Connect { .. }), _) => {}
                (Err(error), _) => return Err(error),
            }
            sleep(PROBE_INTERVAL).await;
        }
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
            let exit = restart_token.run_until_cancelled(instance.process.wait()).await;
            let mut has_failed = exit.is_some();
            if let Some(exit) = exit {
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
                match self.spawn_instance(&self.launch).await {
                    Ok(instance) => break instance,
                    Err(error) => tracing::warn!(%error, "cannot restart a sandboxed service"),
                }
                has_failed = true;
            };
            match restart_token.run_until_cancelled(self.wait_until_ready(instance)).await {
                Some(Ok(())) => {
                    restart_delay = MIN_RESTART_DELAY;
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

async fn request_status(
    stream: TcpStream,
    address: SocketAddr,
    path: &str,
) -> Option<http::StatusCode> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.ok()?;
    let _connection_task = AbortOnDropHandle::new(tokio::spawn(connection));
    let request = http::Request::get(path).header(http::header::HOST, address.to_string());
    Some(sender.send_request(request.body(Empty::<bytes::Bytes>::new()).ok()?).await.ok()?.status())
}
