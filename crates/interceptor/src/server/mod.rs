//! The process inside the sandbox's network namespace.

mod calls;
mod connection;
mod deferred_close;
mod dns;
mod kafka;
mod pacing;
mod packet_log;
mod request_body;
mod response;
mod smtp;
mod smtp_login;
mod stubs;
mod tls;
mod worker_link;

use std::collections::HashSet;
use std::convert::Infallible;
use std::io;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shadowtee_config::{Endpoint, Stub};
use tokio::net::unix::pipe;
use tokio::net::{TcpListener, TcpStream, UdpSocket};

pub use self::calls::TIMEOUT_MARGIN;
use self::kafka::KafkaSink;
use self::stubs::CompiledStub;
use self::tls::TlsConfigs;
use self::worker_link::WorkerLink;
use crate::{CertificateAuthority, Destinations, UndeclaredNames};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// What the server needs to know.
#[derive(Clone, Serialize, Deserialize)]
pub struct Settings {
    /// The declared hostnames, origins and proxies.
    pub destinations: Destinations,
    /// The fixed answers, already validated.
    #[serde(with = "stubs::as_json")]
    pub stubs: Vec<Stub>,
    /// Signs the server's certificates.
    pub authority: CertificateAuthority,
    /// If true, an undeclared hostname resolves to the server, which refuses the call after reading
    /// its baggage. If false, the lookup fails and cannot be attributed to a request.
    pub resolves_undeclared_names: bool,
}

/// The server's only sockets.
pub struct Sockets {
    /// Leads to the worker's [`InterceptorEvents`](crate::InterceptorEvents).
    pub worker: UnixStream,
    /// A netlink socket that gets the headers of the packets which the kernel refuses.
    pub packet_log: pipe::Receiver,
    /// DNS over UDP.
    pub dns_socket: UdpSocket,
    /// DNS over TCP.
    pub dns_listener: TcpListener,
    /// Transparent listeners: an accepted connection's local address is the one the client dialed.
    pub call_listeners: Vec<TcpListener>,
}

struct Server {
    destinations: Destinations,
    stubs: Vec<CompiledStub>,
    resolves_undeclared_names: bool,
    undeclared_names: Mutex<UndeclaredNames>,
    tls_configs: TlsConfigs,
    /// The declared endpoints to which a client has sent data over TLS.
    trusted_endpoints: Mutex<HashSet<Endpoint>>,
    kafka_sinks: Vec<KafkaSink>,
    worker: Arc<WorkerLink>,
}

impl Server {
    fn find_kafka_sink(&self, endpoint: &Endpoint) -> Option<&KafkaSink> {
        self.kafka_sinks.iter().find(|sink| sink.cluster.has_endpoint(endpoint))
    }
}

/// Serves until the DNS socket fails.
pub async fn serve(settings: Settings, sockets: Sockets) -> io::Result<Infallible> {
    let worker = WorkerLink::start(sockets.worker)?;
    let clusters = settings.destinations.kafka_clusters.iter().cloned();
    let server = Arc::new(Server {
        kafka_sinks: clusters.map(|cluster| KafkaSink::new(cluster, worker.clone())).collect(),
        destinations: settings.destinations,
        stubs: settings.stubs.iter().filter_map(CompiledStub::compile).collect(),
        resolves_undeclared_names: settings.resolves_undeclared_names,
        undeclared_names: Mutex::default(),
        tls_configs: TlsConfigs::new(settings.authority),
        trusted_endpoints: Mutex::default(),
        worker,
    });
    tokio::spawn(packet_log::report_refused_packets(server.clone(), sockets.packet_log));
    for listener in sockets.call_listeners {
        tokio::spawn(accept_connections(server.clone(), listener, connection::serve_connection));
    }
    tokio::spawn(accept_connections(server.clone(), sockets.dns_listener, dns::serve_tcp));
    Err(dns::serve_udp(&server, sockets.dns_socket).await)
}

async fn accept_connections<F: Future<Output = io::Result<()>> + Send + 'static>(
    server: Arc<Server>,
    listener: TcpListener,
    serve_stream: fn(Arc<Server>, TcpStream) -> F,
) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(serve_stream(server.clone(), stream))),
            // The descriptor limit is reached; it frees up when clients disconnect.
            Err(_) => tokio::time::sleep(ACCEPT_RETRY_DELAY).await,
        }
    }
}
