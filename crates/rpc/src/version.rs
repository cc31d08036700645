//! Lets nodes of two releases work together during an upgrade.
//!
//! A message that changes gets a new method name. The server keeps the old method, and the client
//! calls it after [`CallError::is_unknown_method`]. A replicated format that changes is written
//! only once [`PeerVersions::check_peers`] succeeds.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::{CallError, Client, Method, Role, Status};

/// Rises with each release that changes a message or a replicated format.
pub const RELEASE_VERSION: u16 = 3;

/// Every server answers it, except those of version 1.
pub(crate) const GET_VERSION: Method<(), u16> =
    Method::new("rpc.get_version", &Role::ALL).idempotent();
pub(crate) const UNKNOWN_METHOD_PREFIX: &str = "unknown method ID";

const CALL_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// An outdated peer that is silent for this long is taken to be down until it is upgraded.
const OUTDATED_LIFETIME: Duration = Duration::from_secs(10);

impl CallError {
    /// Whether the server's release lacks the method.
    pub fn is_unknown_method(&self) -> bool {
        matches!(self, Self::Status(Status::Rejected(reason)) if reason.starts_with(UNKNOWN_METHOD_PREFIX))
    }
}

impl Client {
    /// Returns the server's [`RELEASE_VERSION`].
    pub async fn fetch_version(&self, timeout: Duration) -> Result<u16, CallError> {
        match self.call(GET_VERSION, &(), timeout).await {
            Err(error) if error.is_unknown_method() => Ok(1),
            result => result,
        }
    }
}

#[derive(Clone, Copy)]
enum PeerState {
    /// The first call has not ended.
    Unknown,
    /// It last answered with this earlier version at this time.
    Outdated(u16, Instant),
    CurrentOrDown,
}

/// Tracks which of a node's peers run an earlier release.
#[derive(Clone)]
pub struct PeerVersions(Arc<[(Client, Mutex<PeerState>)]>);

impl PeerVersions {
    /// Creates a tracker of `peers`. It needs [`PeerVersions::poll_peers`] to run.
    pub fn new(peers: impl IntoIterator<Item = Client>) -> Self {
        Self(peers.into_iter().map(|peer| (peer, Mutex::new(PeerState::Unknown))).collect())
    }

    /// Asks each peer until it has this release or a later one.
    pub async fn poll_peers(self) {
        join_all(self.0.iter().map(async |(peer, state)| {
            loop {
                let version = peer.fetch_version(CALL_TIMEOUT).await.ok();
                let previous = *state.lock();
                *state.lock() = match (version, previous) {
                    (Some(version @ ..RELEASE_VERSION), _) => {
                        PeerState::Outdated(version, Instant::now())
                    }
                    (None, PeerState::Outdated(_, at)) if at.elapsed() < OUTDATED_LIFETIME => {
                        previous
                    }
                    _ => PeerState::CurrentOrDown,
                };
                if version >= Some(RELEASE_VERSION) {
                    return;
                }
                sleep(POLL_INTERVAL).await;
            }
        }))
        .await;
    }

    /// Fails, with a status that callers retry, while a peer may not read this release's formats.
    pub fn check_peers(&self) -> Result<(), Status> {
        self.check_version(RELEASE_VERSION)
    }

    /// Like [`PeerVersions::check_peers`], for the formats of the release `min_version`.
    pub fn check_version(&self, min_version: u16) -> Result<(), Status> {
        self.0.iter().try_for_each(|(peer, state)| {
            let condition = match *state.lock() {
                PeerState::Unknown => "has stated its release",
                PeerState::Outdated(version, _) if version < min_version => "is upgraded",
                PeerState::Outdated(..) | PeerState::CurrentOrDown => return Ok(()),
            };
            Err(Status::Unavailable(format!(
                "waiting until the node at {} {condition}",
                peer.address()
            )))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Router, Transport};

    async fn wait_until(is_done: impl Fn() -> bool) {
        while !is_done() {
            sleep(Duration::from_millis(10)).await;
        }
    }

    #[tokio::test]
    async fn new_formats_wait_until_a_peer_of_version_1_is_upgraded() {
        let transport = Transport::new(Role::Log, None).unwrap();
        let old_server =
            transport.bind("127.0.0.1:0").await.unwrap().serve(Router::without_methods());
        let address = old_server.local_address().to_string();
        let client = transport.get_client(Role::Log, &address);
        assert_eq!(client.fetch_version(Duration::from_secs(60)).await.unwrap(), 1);

        let versions = PeerVersions::new([client]);
        assert!(versions.check_peers().is_err());
        let poll = tokio::spawn(versions.clone().poll_peers());
        let is_outdated =
            || versions.check_peers().is_err_and(|it| it.to_string().contains("upgraded"));
        tokio::time::timeout(Duration::from_secs(60), wait_until(is_outdated)).await.unwrap();

        assert_eq!(versions.check_version(1), Ok(()));
        assert!(versions.check_version(2).is_err());

        old_server.shutdown().await;
        let _new_server = transport.bind(&address).await.unwrap().serve(Router::new());
        tokio::time::timeout(Duration::from_secs(60), poll).await.unwrap().unwrap();
        assert_eq!(versions.check_peers(), Ok(()));
    }
}
