//! `shadowtee sandbox`

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::SystemTime;

use anyhow::Context;
use shadowtee_config::Config;
use shadowtee_interceptor::{InterceptorEvent, InterceptorEvents, RefusalReason};
use shadowtee_sandbox::helpers::Helper;
use shadowtee_sandbox::{Process, ProcessSpec, Sandbox, SandboxSpec, Signal};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::signal::unix::{SignalKind, signal};

const MAX_LISTED_DESTINATION_COUNT: usize = 100;

/// Runs programs where they have no route out.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

impl Arguments {
    pub fn for_helper(helper: Helper) -> Self {
        Self { command: Command::Helper { helper } }
    }
}

#[derive(clap::Subcommand)]
enum Command {
    Exec(Box<ExecArguments>),
    /// One of a sandbox's own processes.
    #[command(hide = true)]
    Helper {
        helper: Helper,
    },
}

/// Runs a command in a new sandbox, and passes its input, output and exit status through.
///
/// The command sees the host's /usr and nothing else unless it is mounted. Refused connections are
/// listed on stderr when it ends.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  shadowtee sandbox exec -- ip address
  shadowtee sandbox exec --mount . --workdir . -- ./run-tests
  shadowtee sandbox exec --config shadowtee.toml --service v2 -- curl https://api.pay.test/v1/keys")]
struct ExecArguments {
    /// Use this file's origins, stubs and sandbox services, and hide its key and data.
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// Use this service's image, mounts, environment and limits.
    #[arg(long, value_name = "NAME", requires = "config")]
    service: Option<String>,
    /// Show a host directory or file at the same path. Writes never reach the host.
    #[arg(long = "mount", value_name = "PATH")]
    mounts: Vec<PathBuf>,
    /// Set an environment variable. None is inherited.
    #[arg(long = "env", value_name = "NAME=VALUE", value_parser = parse_variable)]
    environment: Vec<(String, String)>,
    /// The working directory, which must be in a mount or in the image.
    #[arg(long, value_name = "PATH")]
    workdir: Option<PathBuf>,
    /// Use an OCI image layout or archive as the root.
    #[arg(long, value_name = "PATH")]
    image: Option<PathBuf>,
    /// Start the sandbox's wall clock at this UTC time, such as 2026-03-01T18:30:00Z.
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
    clock: Option<SystemTime>,
    /// The program and its arguments. A program given as a path on the host is mounted.
    #[arg(last = true, value_name = "COMMAND", required_unless_present_any = ["image", "service"])]
    command: Vec<String>,
}

fn parse_variable(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) =
        text.split_once('=').filter(|(name, _)| !name.is_empty()).ok_or("expected NAME=VALUE")?;
    Ok((name.into(), value.into()))
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    match arguments.command {
        Command::Helper { helper } => Ok(helper.run()?),
        Command::Exec(arguments) => {
            let (sandbox_spec, process_spec) = build_specs(*arguments)?;
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let result = runtime.block_on(run_command(sandbox_spec, process_spec));
            // A read of standard input cannot be cancelled.
            runtime.shutdown_background();
            result
        }
    }
}

fn build_specs(arguments: ExecArguments) -> anyhow::Result<(SandboxSpec, ProcessSpec)> {
    let mut sandbox_spec = SandboxSpec::default();
    let mut process_spec =
        ProcessSpec { limits: Some(Default::default()), ..ProcessSpec::default() };
    if let Some(path) = &arguments.config {
        let config = Config::load(path)?;
        sandbox_spec = SandboxSpec::from_config(&config, path);
        if let Some(name) = &arguments.service {
            let service = config.services.get(name);
            let service = service
                .with_context(|| format!("{} has no [service.{name}] section", path.display()))?;
            process_spec = ProcessSpec::from(service);
            sandbox_spec.service = Some(service.clone());
        }
    }
    sandbox_spec.clock_start = arguments.clock;
    process_spec.pipes_stdin = true;
    process_spec.mounts.extend(arguments.mounts);
    process_spec.environment.extend(arguments.environment);
    process_spec.image = arguments.image.or(process_spec.image);
    if let Some(path) = arguments.workdir {
        process_spec.working_directory = Some(std::path::absolute(path)?);
    }
    if !arguments.command.is_empty() {
        process_spec.command = arguments.command;
        if process_spec.image.is_none() {
            mount_program(&mut process_spec)?;
        }
    }
    Ok((sandbox_spec, process_spec))
}

/// Mounts a program that is given as a host path, unless the sandbox already sees it.
fn mount_program(spec: &mut ProcessSpec) -> anyhow::Result<()> {
    let program = Path::new(&spec.command[0]);
    let is_host_path = program.is_absolute() || spec.working_directory.is_none();
    if !spec.command[0].contains('/') || !is_host_path || !program.is_file() {
        return Ok(());
    }
    let mut path = std::path::absolute(program)?;
    let system_directories = ["/usr", "/bin", "/sbin"].map(PathBuf::from);
    let mut visible_directories =
        spec.mounts.iter().chain(&system_directories).flat_map(std::path::absolute);
    if !visible_directories.any(|directory| path.starts_with(directory)) {
        path = path.canonicalize()?;
        spec.mounts.push(path.clone());
    }
    spec.command[0] = path.to_str().with_context(|| format!("{path:?} is not UTF-8"))?.into();
    Ok(())
}

async fn run_command(
    sandbox_spec: SandboxSpec,
    process_spec: ProcessSpec,
) -> anyhow::Result<ExitCode> {
    let (sandbox, mut events) = Sandbox::create(sandbox_spec).await?;
    let mut process = sandbox.spawn_process(process_spec).await?;
    // The command gets pipes. An inherited socket or terminal would be a way out.
    tokio::spawn(copy_stream(Some(tokio::io::stdin()), process.take_stdin()));
    let stdout_task = tokio::spawn(copy_stream(process.take_stdout(), Some(tokio::io::stdout())));
    let stderr_task = tokio::spawn(copy_stream(process.take_stderr(), Some(tokio::io::stderr())));
    let mut refusals = RefusalCounts::default();
    let status = tokio::select! {
        status = wait_forwarding_signals(&mut process) => status?,
        () = refusals.count_events(&mut events) => unreachable!("counting never ends"),
    };
    let _ = tokio::join!(stdout_task, stderr_task);
    // Reading the counters also gives the interceptor time to report the last connections.
    let kernel_refusals = tokio::select! {
        kernel_refusals = sandbox.take_kernel_refusals() => kernel_refusals.unwrap_or_default(),
        () = refusals.count_events(&mut events) => unreachable!("counting never ends"),
    };
    for refusal in kernel_refusals {
        refusals.add(refusal.destination, RefusalReason::UndeclaredDestination, refusal.count);
    }
    refusals.print();
    Ok(ExitCode::from(status.code().unwrap_or(128 + Signal::KILL.as_raw()) as u8))
}

async fn copy_stream(
    reader: Option<impl AsyncRead + Unpin>,
    writer: Option<impl AsyncWrite + Unpin>,
) {
    if let (Some(mut reader), Some(mut writer)) = (reader, writer) {
        let _ = tokio::io::copy(&mut reader, &mut writer).await;
    }
}

async fn wait_forwarding_signals(
    process: &mut Process,
) -> std::io::Result<std::process::ExitStatus> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    loop {
        tokio::select! {
            status = process.wait() => return status,
            _ = interrupt.recv() => process.send_signal(Signal::INT)?,
            _ = terminate.recv() => process.send_signal(Signal::TERM)?,
        }
    }
}

#[derive(Default)]
struct RefusalCounts(BTreeMap<(String, RefusalReason), u64>);

impl RefusalCounts {
    fn add(&mut self, destination: String, reason: RefusalReason, count: u64) {
        let mut key = (destination, reason);
        if self.0.len() >= MAX_LISTED_DESTINATION_COUNT && !self.0.contains_key(&key) {
            key.0 = "other destinations".into();
        }
        *self.0.entry(key).or_default() += count;
    }

    /// There are no recordings, so every call that no stub answers is refused.
    async fn count_events(&mut self, events: &mut InterceptorEvents) {
        while let Some(event) = events.receive().await {
            match event {
                InterceptorEvent::Call(call) if call.is_open => {}
                InterceptorEvent::Call(call) => {
                    self.add(call.request.authority, RefusalReason::NoRecording, 1)
                }
                InterceptorEvent::Refused(refusal) => {
                    self.add(refusal.destination, refusal.reason, 1)
                }
                InterceptorEvent::Stubbed { .. }
                | InterceptorEvent::TelemetrySent(_)
                | InterceptorEvent::BodyAwaited { .. }
                | InterceptorEvent::TimeoutUnexpired { .. }
                | InterceptorEvent::EmailSent(_)
                | InterceptorEvent::KafkaConnected
                | InterceptorEvent::Published { .. }
                | InterceptorEvent::PacketRefused(_) => {}
            }
        }
        std::future::pending().await
    }

    fn print(&self) {
        for ((destination, reason), count) in &self.0 {
            let description = reason.description();
            let _ = writeln!(
                std::io::stderr(),
                "shadowtee: refused {count} x {destination} ({reason}): {description}"
            );
        }
    }
}
