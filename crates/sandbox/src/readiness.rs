//! Decides when a process of a service has started.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use http::StatusCode;
use http_body_util::Empty;
use hyper_util::rt::TokioIo;
use shadowtee_config::ProcessConfig;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use crate::error::{Result, SandboxError};
use crate::namespace::Namespace;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

/// The conditions for one run of a process. Clones share what it has printed.
#[derive(Clone)]
pub(crate) struct ReadinessProbe {
    address: Option<SocketAddr>,
    /// The `Host` of a request for `path`.
    host: String,
    path: Option<String>,
    last_status: Option<StatusCode>,
    expected_output: Option<String>,
    /// Cancelled when the process has printed `expected_output`.
    output_token: CancellationToken,
}

impl ReadinessProbe {
    pub(crate) fn new(config: &ProcessConfig) -> Self {
        let address = config.port.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        let host = config.addresses.first().map(|authority| {
            let host = [":80", ":443"].iter().find_map(|port| authority.strip_suffix(port));
            host.unwrap_or(authority).to_owned()
        });
        Self {
            address,
            host: host.or(address.map(|address| address.to_string())).unwrap_or_default(),
            path: config.readiness_path.clone(),
            last_status: None,
            expected_output: config.readiness_output.clone(),
            output_token: CancellationToken::new(),
        }
    }

    pub(crate) fn inspect_line(&self, line: &str) {
        if self.expected_output.as_ref().is_some_and(|text| line.contains(text)) {
            self.output_token.cancel();
        }
    }

    /// Without a port and an expected output, the process is ready when the sandbox is idle.
    pub(crate) async fn wait_until_ready(&mut self, namespace: &Namespace) -> Result<()> {
        if self.expected_output.is_some() {
            self.output_token.cancelled().await;
        } else if self.address.is_none() {
            while !namespace.idle_monitor.wait_until_idle(Duration::ZERO).await {
                sleep(PROBE_INTERVAL).await;
            }
        }
        let Some(address) = self.address else { return Ok(()) };
        loop {
            match (namespace.connect(address).await, &self.path) {
                (Ok(_), None) => return Ok(()),
                (Ok(stream), Some(path)) => {
                    let status = timeout(PROBE_TIMEOUT, request_status(stream, &self.host, path));
                    self.last_status = status.await.ok().flatten().or(self.last_status);
                    if self.last_status.is_some_and(|status| status.is_success()) {
                        return Ok(());
                    }
                }
                (Err(SandboxError::Connect { .. }), _) => {}
                (Err(error), _) => return Err(error),
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Completes the sentence "COMMAND ..." for a process that has exceeded `startup_timeout`.
    pub(crate) fn describe_timeout(&self, startup_timeout: Duration) -> String {
        let missing_output =
            self.expected_output.as_ref().filter(|_| !self.output_token.is_cancelled());
        let problem = match (missing_output, self.address) {
            (Some(text), _) => format!("did not print its readiness_output ({text:?})"),
            (None, Some(address)) => {
                format!("was not ready at {address}{}", self.path.as_deref().unwrap_or_default())
            }
            (None, None) => "has no port and no readiness_output, and was not idle".into(),
        };
        let status = self.last_status.map(|status| {
            let host = &self.host;
            format!(
                ": it answered {status} to a request with `Host: {host}`, which `addresses` sets"
            )
        });
        format!(
            "{problem} within startup_timeout ({startup_timeout:?}){}",
            status.unwrap_or_default()
        )
    }
}

async fn request_status(stream: TcpStream, host: &str, path: &str) -> Option<StatusCode> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await.ok()?;
    let _connection_task = AbortOnDropHandle::new(tokio::spawn(connection));
    let request = http::Request::get(path).header(http::header::HOST, host);
    Some(sender.send_request(request.body(Empty::<bytes::Bytes>::new()).ok()?).await.ok()?.status())
}
