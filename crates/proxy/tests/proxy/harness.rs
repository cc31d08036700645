//! A proxy on threads of the test's process.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::thread::JoinHandle;

use shadowtee_config::ProxyConfig;
use shadowtee_proxy::{Mode, Proxy, ProxyOptions};
use shadowtee_tee::TeeReader;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::support::wire::{Upstream, Wire};
use crate::support::{TestAgent, build_config};

pub const GET: &str = "GET / HTTP/1.1\r\nHost: a\r\n\r\n";
pub const POST: &str = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\nping";
pub const OK: &str = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\npong";

pub struct RunningProxy {
    pub address: SocketAddr,
    /// Dropping it starts the drain.
    pub shutdown: DropGuard,
    pub thread: JoinHandle<()>,
}

/// One thread, so that all clients share one pool.
pub fn build_options(mode: Mode) -> ProxyOptions {
    let config = ProxyConfig {
        thread_count: NonZeroU16::new(1),
        upstream_idle_timeout: shadowtee_testing::TIMEOUT,
        ..ProxyConfig::default()
    };
    ProxyOptions { listen: "127.0.0.1:0".parse().unwrap(), replace: false, mode, config, tee: None }
}

pub fn build_gateway(url: &str) -> ProxyOptions {
    build_options(Mode::Gateway { upstream: url.parse().unwrap(), add_forwarded_headers: false })
}

impl RunningProxy {
    pub fn start(options: ProxyOptions) -> Self {
        let proxy = Proxy::bind(options).unwrap();
        let (address, token) = (proxy.local_address().unwrap(), CancellationToken::new());
        let serve = proxy.serve(token.clone().cancelled_owned());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let thread = std::thread::spawn(move || runtime.block_on(serve).unwrap());
        Self { address, shutdown: token.drop_guard(), thread }
    }

    pub fn start_with_tee(options: ProxyOptions) -> (Self, TeeReader) {
        let (tee, reader) = TestAgent::start().start_tee(&build_config(), 24 << 20);
        (Self::start(ProxyOptions { tee: Some(tee), ..options }), reader)
    }

    pub fn start_gateway() -> (Self, Upstream) {
        let upstream = Upstream::bind();
        (Self::start(build_gateway(&upstream.url())), upstream)
    }

    pub fn connect(&self) -> Wire {
        Wire::connect(self.address)
    }

    /// Sends `request` on a new connection, and returns it with the upstream's new connection.
    pub fn open(&self, upstream: &Upstream, request: &str) -> (Wire, Wire) {
        let mut client = self.connect();
        client.send(request);
        (client, upstream.accept())
    }
}
