//! The crate's error type.

use std::fmt::Display;
use std::io;
use std::net::SocketAddr;

/// A failure of a sandbox or of a program in it. Only [`Connect`](Self::Connect) and
/// [`Startup`](Self::Startup) are the program's fault.
#[derive(Debug, thiserror::Error)]
pub enum SandboxError {
    /// The specification cannot be satisfied.
    #[error("{0}")]
    InvalidSpec(String),
    /// A step of the set-up failed. The message names the step, the cause and any known fix.
    #[error("{0}")]
    Setup(String),
    /// One of the sandbox's own processes ended or stopped responding. Create a new sandbox.
    #[error("the sandbox is unusable: {0}")]
    Broken(String),
    /// The self-check found a way out.
    #[error("the sandbox failed its self-check, so nothing may run in it: {0}")]
    SelfCheck(String),
    /// Nothing in the sandbox accepted a connection.
    #[error("cannot connect to {address} in the sandbox")]
    Connect {
        /// The address in the sandbox.
        address: SocketAddr,
        /// The cause.
        source: io::Error,
    },
    /// A service or its migration failed to start.
    #[error("{message}; its last output:\n{}", log_lines.join("\n"))]
    Startup {
        /// The command and what happened to it.
        message: String,
        /// The end of its output, not scrubbed.
        log_lines: Vec<String>,
    },
}

pub(crate) type Result<T, E = SandboxError> = std::result::Result<T, E>;

/// Turns a cause into [`SandboxError::Setup`].
pub(crate) trait SetupContext<T>: Sized {
    /// `action` completes the sentence "cannot ...".
    fn describe(self, action: impl Display) -> Result<T>;

    /// Also names the fix.
    fn describe_with_fix(self, action: impl Display, fix: &str) -> Result<T> {
        self.describe(action).map_err(|error| SandboxError::Setup(format!("{error}. {fix}")))
    }
}

impl<T, E: Display> SetupContext<T> for Result<T, E> {
    fn describe(self, action: impl Display) -> Result<T> {
        self.map_err(|cause| SandboxError::Setup(format!("cannot {action}: {cause}")))
    }
}
