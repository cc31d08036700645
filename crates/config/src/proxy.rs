//! The built-in proxy, as a gateway and as a recorder.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use bytesize::ByteSize;
use serde::Deserialize;

use crate::InvalidValue;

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
    /// Adds `X-Forwarded-For` and `X-Forwarded-Proto` to each request.
    #[serde(default)]
    pub add_forwarded_headers: bool,
    /// `[gateway.NAME.proxy]`
    #[serde(default)]
    pub proxy: ProxyConfig,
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
    /// `[recorder.NAME.forward]`
    #[serde(default)]
    pub forward: ForwardProxyConfig,
    /// `[recorder.NAME.proxy]`
    #[serde(default)]
    pub proxy: ProxyConfig,
}

/// The settings of a recorder that is used through `HTTP_PROXY` and `HTTPS_PROXY`.
///
/// A host pattern is a host name, `*.SUFFIX` or `*`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ForwardProxyConfig {
    /// The hosts that may be called. Empty allows all, and requires a loopback `listen` address.
    pub allowed_hosts: Vec<String>,
    /// The hosts whose TLS is passed through unrecorded, such as those with pinned certificates.
    pub tunnel_hosts: Vec<String>,
    /// A CA that the service trusts. Without it, HTTPS is passed through unrecorded.
    pub certificate_authority: Option<KeyPairFiles>,
}

impl ForwardProxyConfig {
    pub(crate) fn validate(&self, section: &str) -> Result<(), InvalidValue> {
        let is_label = |label: &str| {
            !label.is_empty()
                && label.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
        };
        for (key, patterns) in
            [("allowed_hosts", &self.allowed_hosts), ("tunnel_hosts", &self.tunnel_hosts)]
        {
            for pattern in patterns {
                let name = pattern.strip_prefix("*.").unwrap_or(pattern);
                InvalidValue::check(
                    pattern == "*"
                        || pattern.parse::<IpAddr>().is_ok()
                        || name.strip_suffix('.').unwrap_or(name).split('.').all(is_label),
                    format_args!("{section}.forward.{key}"),
                    pattern,
                    "it must be a host without a scheme, a port or brackets, `*.SUFFIX` or `*`",
                )?;
            }
        }
        Ok(())
    }
}

/// A certificate chain and its private key, both PEM.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct KeyPairFiles {
    /// The certificate, followed by any intermediates.
    pub certificate_file: PathBuf,
    /// The private key.
    pub key_file: PathBuf,
}

/// The settings that gateways and recorders share.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProxyConfig {
    /// The number of event loops. The default is one per available core, up to 8.
    pub thread_count: Option<NonZeroU16>,
    /// The shared memory for copies that the agent has not yet taken.
    pub ring_bytes: ByteSize,
    /// Serves TLS with this certificate.
    pub tls: Option<KeyPairFiles>,
    /// Sends every request over HTTP/2. Otherwise only gRPC is.
    pub upstream_http2: bool,
    /// CA certificates to trust for upstreams, in addition to the system's.
    pub upstream_ca_file: Option<PathBuf>,
    /// The client certificate for upstreams that ask for one.
    pub upstream_identity: Option<KeyPairFiles>,
    /// The limit on connecting to an upstream, including DNS and TLS.
    #[serde(with = "humantime_serde")]
    pub connect_timeout: Duration,
    /// An exchange or tunnel is aborted after this long without a byte in either direction.
    #[serde(with = "humantime_serde")]
    pub stream_timeout: Duration,
    /// A client's connection is closed after this long without a request.
    #[serde(with = "humantime_serde")]
    pub idle_timeout: Duration,
    /// A pooled connection is not reused after this long. Keep it below the upstream's own limit.
    #[serde(with = "humantime_serde")]
    pub upstream_idle_timeout: Duration,
    /// How long exchanges in flight may continue after a shutdown starts.
    #[serde(with = "humantime_serde")]
    pub drain_timeout: Duration,
}

impl Default for ProxyConfig {
    fn default() -> Self {
        Self {
            thread_count: None,
            ring_bytes: ByteSize::b(DEFAULT_RING_BYTES),
            tls: None,
            upstream_http2: false,
            upstream_ca_file: None,
            upstream_identity: None,
            connect_timeout: Duration::from_secs(5),
            stream_timeout: Duration::from_secs(300),
            idle_timeout: Duration::from_secs(3600),
            upstream_idle_timeout: Duration::from_secs(4),
            drain_timeout: Duration::from_secs(30),
        }
    }
}

impl KeyPairFiles {
    fn paths_mut(&mut self) -> [&mut PathBuf; 2] {
        [&mut self.certificate_file, &mut self.key_file]
    }
}

impl ProxyConfig {
    pub(crate) fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let key_pairs = self.tls.iter_mut().chain(&mut self.upstream_identity);
        key_pairs.flat_map(KeyPairFiles::paths_mut).chain(&mut self.upstream_ca_file)
    }

    pub(crate) fn validate(&self, section: &str) -> Result<(), InvalidValue> {
        InvalidValue::check(
            RING_BYTES_RANGE.contains(&self.ring_bytes.as_u64()),
            format_args!("{section}.proxy.ring_bytes"),
            self.ring_bytes,
            "it must be from 64 KiB to 2 GiB",
        )?;
        let allowed_timeouts = Duration::from_millis(1)..=Duration::from_secs(365 * 86_400);
        for (key, timeout) in [
            ("connect_timeout", self.connect_timeout),
            ("stream_timeout", self.stream_timeout),
            ("idle_timeout", self.idle_timeout),
            ("upstream_idle_timeout", self.upstream_idle_timeout),
            ("drain_timeout", self.drain_timeout),
        ] {
            let key = format_args!("{section}.proxy.{key}");
            let is_allowed = allowed_timeouts.contains(&timeout);
            InvalidValue::check(is_allowed, key, timeout, "it must be from 1 ms to 365 days")?;
        }
        Ok(())
    }
}

impl RecorderConfig {
    pub(crate) fn paths_mut(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let authority = self.forward.certificate_authority.iter_mut();
        authority.flat_map(KeyPairFiles::paths_mut).chain(self.proxy.paths_mut())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_pattern_that_cannot_match_as_intended_is_invalid() {
        let is_valid = |pattern: &str| {
            let allowed_hosts = vec![pattern.into()];
            ForwardProxyConfig { allowed_hosts, ..Default::default() }
                .validate("recorder.a")
                .is_ok()
        };
        assert_eq!(["api.pay.test", "*.pay.test", "*", "::1"].map(is_valid), [true; 4]);
        let patterns = ["pay.test:443", "https://pay.test", ".pay.test", "*pay.test", "[::1]"];
        assert_eq!(patterns.map(is_valid), [false; 5]);
    }
}
