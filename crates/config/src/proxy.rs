//! The built-in proxy, as a gateway and as a recorder.

use std::net::SocketAddr;

use serde::Deserialize;

/// `[gateway.NAME]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The address on which users connect.
    pub listen: SocketAddr,
    /// The base URL of the production service.
    pub upstream: String,
    /// The name of the agent on the same host.
    pub agent: String,
}

/// `[recorder.NAME]`
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecorderConfig {
    /// The address on which the production service connects.
    pub listen: SocketAddr,
    /// The base URL of one provider. Without it, the recorder is a forward proxy.
    pub upstream: Option<String>,
    /// The name of the agent on the same host.
    pub agent: String,
}
