//! The destinations that exist inside the sandbox.

use serde::{Deserialize, Serialize};

/// `[egress]`
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct EgressConfig {
    /// The origins that the service calls in production, such as `https://api.stripe.com`. Calls
    /// to them are answered from recordings. Every other destination is refused.
    pub origins: Vec<String>,
}
