//! Failures of calls and listeners.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A server's answer in place of a response.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Status {
    /// Not executed, because only the leader executes this request.
    #[error("not the leader (leader: {})", leader_address.as_deref().unwrap_or("unknown"))]
    NotLeader {
        /// `HOST:PORT` of the node that this one believes to be the leader.
        leader_address: Option<String>,
    },
    /// Not executed. A retry, here or on another node, may succeed.
    #[error("unavailable: {0}")]
    Unavailable(String),
    /// The request may or may not have taken effect.
    #[error("outcome unknown: {0}")]
    OutcomeUnknown(String),
    /// Not executed, and a retry would get the same answer.
    #[error("{0}")]
    Rejected(String),
    /// Not executed, because the caller's role may not call the method.
    #[error("permission denied: {0}")]
    PermissionDenied(String),
}

/// Why a call returned no response.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// The request was never sent.
    #[error("cannot reach {address}: {reason}")]
    Unreachable {
        /// The server's `HOST:PORT`.
        address: String,
        /// Why the connection failed or had no capacity.
        reason: String,
    },
    /// The request may have been executed.
    #[error("{address} did not answer {method} within {timeout:.1?}")]
    Timeout {
        /// The server's `HOST:PORT`.
        address: String,
        /// The method's name.
        method: &'static str,
        /// The call's timeout.
        timeout: Duration,
    },
    /// The request may have been executed.
    #[error("lost the connection to {address}: {reason}")]
    ConnectionLost {
        /// The server's `HOST:PORT`.
        address: String,
        /// The I/O or protocol error.
        reason: String,
    },
    /// The request could not be encoded or is too large. It was never sent.
    #[error("invalid {method} request: {reason}")]
    InvalidRequest {
        /// The method's name.
        method: &'static str,
        /// What is wrong with the request.
        reason: String,
    },
    /// The request was executed, but its response could not be decoded.
    #[error("invalid {method} response (do both nodes run the same version?): {reason}")]
    InvalidResponse {
        /// The method's name.
        method: &'static str,
        /// What is wrong with the response.
        reason: String,
    },
    /// The server answered with a status.
    #[error(transparent)]
    Status(#[from] Status),
}

impl CallError {
    /// Returns false only if the request is known not to have been executed.
    pub fn may_have_executed(&self) -> bool {
        matches!(
            self,
            Self::Timeout { .. }
                | Self::ConnectionLost { .. }
                | Self::InvalidResponse { .. }
                | Self::Status(Status::OutcomeUnknown(_))
        )
    }

    /// Returns whether the same request could succeed later or on another node.
    pub fn is_transient(&self) -> bool {
        !matches!(
            self,
            Self::InvalidRequest { .. }
                | Self::InvalidResponse { .. }
                | Self::Status(Status::Rejected(_) | Status::PermissionDenied(_))
        )
    }
}

/// A listener could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum BindError {
    /// The address is reachable from other hosts and connections would be unauthenticated.
    #[error(
        "refusing to listen on {address} without credentials: set cluster.credentials_directory \
         (`shadowtee init` writes one) or use a loopback address"
    )]
    NotLoopback {
        /// The resolved address.
        address: SocketAddr,
    },
    /// Resolving or binding the address failed.
    #[error("cannot listen on {address}: {source}")]
    Io {
        /// The requested `HOST:PORT`.
        address: String,
        /// The underlying error.
        source: io::Error,
    },
}
