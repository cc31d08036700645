//! A process's entry point: its identity, its network and its shared connections.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::TcpListener;

use crate::handshake::Identity;
use crate::{
    Acceptor, BindError, Client, Credentials, CredentialsError, Listener, Network, Role, TcpNetwork,
};

/// Creates the clients and listeners of one process. Clones share their connections.
#[derive(Clone)]
pub struct Transport {
    identity: Identity,
    network: Arc<dyn Network>,
    shared_clients: Arc<Mutex<BTreeMap<(Role, String), Client>>>,
}

impl Transport {
    /// Creates a TCP transport that acts as `role`. Without `credentials_directory`, connections
    /// are neither encrypted nor authenticated, and [`Transport::bind`] accepts only loopback.
    pub fn new(role: Role, credentials_directory: Option<&Path>) -> Result<Self, CredentialsError> {
        let credentials =
            credentials_directory.map(|path| Credentials::load(path, role)).transpose()?;
        Ok(Self::with_network(role, credentials, Arc::new(TcpNetwork)))
    }

    /// Creates a transport whose outgoing connections come from `network`.
    pub fn with_network(
        role: Role,
        credentials: Option<Credentials>,
        network: Arc<dyn Network>,
    ) -> Self {
        Self { identity: Identity { role, credentials }, network, shared_clients: Arc::default() }
    }

    /// The role of this process.
    pub fn role(&self) -> Role {
        self.identity.role
    }

    /// Returns the shared client for `address` (`HOST:PORT`), where a `server_role` node must
    /// listen. It connects at its first call.
    pub fn get_client(&self, server_role: Role, address: &str) -> Client {
        let mut clients = self.shared_clients.lock();
        let entry = clients.entry((server_role, address.to_owned()));
        entry.or_insert_with(|| self.create_client(server_role, address)).clone()
    }

    /// Like [`Transport::get_client`], but with a connection of its own, so that its calls never
    /// queue behind another client's bulk data.
    pub fn create_client(&self, server_role: Role, address: &str) -> Client {
        Client::new(self.identity.clone(), self.network.clone(), server_role, address)
    }

    /// Binds `address` (`HOST:PORT`; port 0 picks a free one).
    pub async fn bind(&self, address: &str) -> Result<Listener, BindError> {
        let to_bind_error = |source: io::Error| BindError::Io { address: address.into(), source };
        let candidates: Vec<SocketAddr> =
            tokio::net::lookup_host(address).await.map_err(to_bind_error)?.collect();
        if self.identity.credentials.is_none()
            && let Some(&address) = candidates.iter().find(|address| !address.ip().is_loopback())
        {
            return Err(BindError::NotLoopback { address });
        }
        let listener = TcpListener::bind(candidates.as_slice()).await.map_err(to_bind_error)?;
        let local_address = listener.local_addr().map_err(to_bind_error)?;
        Ok(self.wrap_acceptor(Box::new(listener), local_address))
    }

    /// Turns a simulator's bound socket into a listener.
    pub fn wrap_acceptor(
        &self,
        acceptor: Box<dyn Acceptor>,
        local_address: SocketAddr,
    ) -> Listener {
        Listener { identity: self.identity.clone(), acceptor, local_address }
    }
}
