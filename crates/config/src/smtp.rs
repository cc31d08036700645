//! A mail server that the service submits email to.

use serde::{Deserialize, Serialize};

use crate::InvalidValue;
use crate::egress::validate_addresses;

/// `[egress.smtp.NAME]`
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SmtpConfig {
    /// Where the service submits email, each as `HOST:PORT`.
    pub addresses: Vec<String>,
    /// The ports on which a connection starts with TLS. The others offer `STARTTLS`.
    pub implicit_tls_ports: Vec<u16>,
}

impl Default for SmtpConfig {
    fn default() -> Self {
        Self { addresses: Vec::new(), implicit_tls_ports: vec![465] }
    }
}

impl SmtpConfig {
    pub(crate) fn validate(&self, key: &str) -> Result<(), InvalidValue> {
        validate_addresses(key, &self.addresses)
    }
}
