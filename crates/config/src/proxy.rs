//! The built-in proxy, as a gateway and as a recorder.

use std::net::SocketAddr;

use std::ops::RangeInclusive;

use serde::Deserialize;

/// The default size of a tee's ring.
pub const DEFAULT_RING_BYTES: u64 = 64 << 20;
/// The allowed sizes of a tee's ring.
pub const RING_BYTES_RANGE: RangeInclusive<u64> = 64 << 10..=2 << 30;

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
