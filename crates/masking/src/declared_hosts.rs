//! Relates the masked hosts of recorded calls to the origins that the configuration declares.

use rustc_hash::FxHashMap;
use shadowtee_capture::{Capture, CaptureKind};
use shadowtee_config::{EgressConfig, Origin};

use crate::Masker;

/// The hosts of `egress.origins` that masking changes, by their masked form. The service in a
/// sandbox takes such a host from its own settings, so it calls the unmasked one.
pub struct DeclaredHosts(FxHashMap<String, String>);

impl DeclaredHosts {
    /// Masks each origin of `egress`.
    pub fn new(masker: &Masker, egress: &EgressConfig) -> Self {
        let origins = egress.origins.iter().filter_map(|url| Origin::parse(url));
        let hosts = origins.map(|origin| origin.endpoint.host.to_string());
        let pairs = hosts.map(|host| (masker.mask_authority(&host), host));
        Self(pairs.filter(|(masked, host)| masked != host).collect())
    }

    /// Gives a recorded call the declared host whose token it has. That host is in the
    /// configuration, so this reveals nothing.
    pub fn restore_host(&self, capture: &mut Capture) {
        if self.0.is_empty() || matches!(capture.header.kind, CaptureKind::Inbound { .. }) {
            return;
        }
        let authority = &mut capture.exchange.request.authority;
        let host_length = authority.rfind(':').unwrap_or(authority.len());
        if let Some(host) = self.0.get(&authority[..host_length].to_ascii_lowercase()) {
            authority.replace_range(..host_length, host);
        }
    }
}
