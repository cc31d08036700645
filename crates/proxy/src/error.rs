//! Why the proxy cannot start, and why an exchange failed.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use http::StatusCode;
use shadowtee_capture::Failure;

/// The proxy cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The upstream is not a base URL.
    #[error("upstream {} is not a URL of the form http[s]://HOST[:PORT][/PREFIX]", shadowtee_config::redact_url_credentials(format!("{:?}", .0)))]
    InvalidUpstream(String),
    /// A forward proxy would relay to any host for anybody on the network.
    #[error(
        "a forward proxy on {0} would be an open relay; listen on a loopback address or set \
         `forward.allowed_hosts`"
    )]
    OpenRelay(SocketAddr),
    /// The address cannot be bound or taken over.
    #[error("cannot listen on {address}")]
    Listen {
        /// The address.
        address: SocketAddr,
        /// The cause.
        source: io::Error,
    },
    /// A certificate or key cannot be used.
    #[error("cannot use {} for TLS: {reason}", path.display())]
    Tls {
        /// The file.
        path: PathBuf,
        /// The cause.
        reason: String,
    },
    /// A thread or an event loop cannot be created.
    #[error("cannot start a proxy thread")]
    Thread(#[source] io::Error),
}

/// A request that the proxy answers itself.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct Refusal {
    pub status: StatusCode,
    pub message: &'static str,
}

impl Refusal {
    pub const fn new(status: StatusCode, message: &'static str) -> Self {
        Self { status, message }
    }

    pub const fn bad_request(message: &'static str) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }
}

impl From<Refusal> for io::Error {
    fn from(refusal: Refusal) -> Self {
        Self::new(io::ErrorKind::InvalidData, refusal)
    }
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum ExchangeError {
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error("client: {0}")]
    Client(io::Error),
    #[error("cannot connect to the upstream: {0}")]
    Connect(io::Error),
    #[error("upstream: {0}")]
    Upstream(io::Error),
    /// The upstream's connection ended without a byte of the response, as a stale one does.
    #[error("upstream: {0}")]
    Closed(io::Error),
    #[error("no data in either direction within stream_timeout")]
    Timeout,
}

impl ExchangeError {
    /// What the upstream did wrong, if anything.
    pub fn to_failure(&self) -> Option<Failure> {
        match self {
            Self::Refused(_) | Self::Client(_) => None,
            Self::Connect(_) => Some(Failure::ConnectFailed),
            Self::Upstream(_) | Self::Closed(_) => Some(Failure::Reset),
            Self::Timeout => Some(Failure::Timeout),
        }
    }

    /// Returns why an HTTP/2 upstream has reset the stream, if it has.
    pub fn get_reset_reason(&self) -> Option<h2::Reason> {
        let Self::Upstream(error) = self else { return None };
        let error = error.get_ref()?.downcast_ref::<h2::Error>()?;
        error.reason().filter(|_| error.is_reset() && error.is_remote())
    }

    /// The response for a client that has received none. Without one, the client is disconnected.
    ///
    /// A recorder never answers in a provider's name: its caller sees a connection error, as it
    /// would without the recorder, and as the candidate will on replay.
    pub fn to_refusal(&self, is_gateway: bool) -> Option<Refusal> {
        let (status, message) = match self {
            Self::Refused(refusal) => return Some(*refusal),
            Self::Client(error) => return error.get_ref()?.downcast_ref().copied(),
            Self::Connect(_) => (StatusCode::BAD_GATEWAY, "cannot connect to the upstream"),
            Self::Upstream(_) | Self::Closed(_) => {
                (StatusCode::BAD_GATEWAY, "the upstream sent no valid response")
            }
            Self::Timeout => (StatusCode::GATEWAY_TIMEOUT, "the upstream did not respond in time"),
        };
        is_gateway.then_some(Refusal::new(status, message))
    }
}
