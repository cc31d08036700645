//! The kinds of callers.

use std::fmt;

/// What a process is. With credentials, its certificate proves the role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Role {
    /// Masks captures and appends them to the log.
    Agent,
    /// Stores captures.
    Log,
    /// Holds the cluster's metadata.
    Controller,
    /// Replays captures.
    Worker,
    /// The command-line tool.
    Admin,
}

impl Role {
    /// Every role. A role's index in this array is its code in the handshake.
    pub const ALL: [Role; 5] =
        [Self::Agent, Self::Log, Self::Controller, Self::Worker, Self::Admin];

    /// The name in certificates, file names and messages.
    pub const fn as_str(self) -> &'static str {
        match self {
            Self::Agent => "agent",
            Self::Log => "log",
            Self::Controller => "controller",
            Self::Worker => "worker",
            Self::Admin => "admin",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}
