//! The processes that make up a sandbox. Each is `shadowtee sandbox helper NAME`, and gets its
//! instructions on a unix socket that is its standard input.

mod bubblewrap;
mod holder;
mod host_trees;
mod interceptor;
mod launcher;
mod network;
mod privileges;
mod probe;
mod ruleset;
mod seccomp;
mod staging;
mod supervisor;
#[allow(unsafe_code)]
mod syscalls;
#[cfg(target_arch = "x86_64")]
mod tracer;

use std::fmt;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::str::FromStr;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) use self::holder::HolderRequest;
pub(crate) use self::probe::{CanaryAddresses, ProbeReport};
pub(crate) use self::supervisor::{FORWARDED_SIGNALS, KILL_REQUEST_SIGNAL};
use crate::control::{HelperReply, receive_message, send_message};
use crate::error::{Result, SandboxError, SetupContext};

const PROGRAM_DIRECTORIES: [&str; 6] =
    ["/usr/local/bin", "/usr/local/sbin", "/usr/bin", "/usr/sbin", "/bin", "/sbin"];

/// A role of the binary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Helper {
    /// Creates the network namespace, and makes sockets in it for the worker.
    Holder,
    /// Starts one process tree and enforces its limits.
    Launcher,
    /// Answers DNS and HTTP. It runs as a sandboxed process.
    Interceptor,
    /// The self-check's attempts. It runs as a sandboxed process.
    Probe,
    /// Puts one process tree on the virtual clock.
    Tracer,
}

impl Helper {
    const ALL: [Self; 5] =
        [Self::Holder, Self::Launcher, Self::Interceptor, Self::Probe, Self::Tracer];

    fn name(self) -> &'static str {
        match self {
            Self::Holder => "holder",
            Self::Launcher => "launcher",
            Self::Interceptor => "interceptor",
            Self::Probe => "probe",
            Self::Tracer => "tracer",
        }
    }

    pub(crate) fn arguments(self) -> [&'static str; 3] {
        ["sandbox", "helper", self.name()]
    }

    /// Returns the role that this process's arguments name. Parsing them with the whole command line's
    /// definition would add 5% to the memory of each helper.
    pub fn from_process_arguments() -> Option<Self> {
        Self::ALL.into_iter().find(|helper| std::env::args_os().skip(1).eq(helper.arguments()))
    }

    /// Runs the role. The process must have one thread and no open file of its own.
    pub fn run(self) -> Result<ExitCode> {
        let inherited_descriptors = probe::list_inherited_descriptors();
        syscalls::close_inherited_descriptors()
            .describe("close inherited descriptors (Linux 5.9)")?;
        // The name would otherwise be that of the link through which the binary was run.
        let _ = rustix::thread::set_name(c"shadowtee");
        let stdin = std::io::stdin().as_fd().try_clone_to_owned().describe("use standard input")?;
        let worker = WorkerSocket(stdin.into());
        match self {
            Self::Holder => holder::run_holder(&worker),
            Self::Launcher => launcher::run_launcher(&worker),
            Self::Interceptor => interceptor::run_interceptor(&worker),
            Self::Probe => probe::run_probe(&worker, inherited_descriptors),
            #[cfg(target_arch = "x86_64")]
            Self::Tracer => tracer::run_tracer(&worker),
            #[cfg(not(target_arch = "x86_64"))]
            Self::Tracer => Err(SandboxError::Setup("the tracer needs x86-64".into())),
        }
    }
}

impl fmt::Display for Helper {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl FromStr for Helper {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        Self::ALL
            .into_iter()
            .find(|helper| helper.name() == name)
            .ok_or_else(|| format!("no helper is called {name:?}"))
    }
}

/// A helper's end of its control socket.
struct WorkerSocket(UnixStream);

impl WorkerSocket {
    fn receive_request<T: DeserializeOwned>(&self) -> Result<(T, Vec<OwnedFd>)> {
        receive_message(&self.0).describe("receive a request from the worker")
    }

    fn send_reply(&self, reply: impl Serialize, descriptors: &[OwnedFd]) -> Result<()> {
        let descriptors: Vec<_> = descriptors.iter().map(AsFd::as_fd).collect();
        send_message(&self.0, &HelperReply::Ok(reply), &descriptors).describe("reply to the worker")
    }

    /// Sends `error` in place of a reply, and returns it.
    fn send_error(&self, error: SandboxError) -> SandboxError {
        let _ = send_message(&self.0, &HelperReply::<()>::Err(error.to_string()), &[]);
        error
    }
}

/// Searches the system's directories. Helpers have no `PATH`.
fn find_program(name: &str, package: &str) -> Result<PathBuf> {
    let mut paths = PROGRAM_DIRECTORIES.iter().map(|directory| Path::new(directory).join(name));
    paths.find(|path| path.is_file()).ok_or_else(|| {
        let directories = PROGRAM_DIRECTORIES.join(", ");
        SandboxError::Setup(format!("`{name}` is in none of {directories}. Install {package}"))
    })
}

fn build_runtime() -> Result<tokio::runtime::Runtime> {
    tokio::runtime::Builder::new_current_thread().enable_all().build().describe("start a runtime")
}
