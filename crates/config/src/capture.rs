//! What the tee copies.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::InvalidValue;

/// `[capture]`. The controller distributes it to every tee, which applies it without a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CaptureConfig {
    /// The kill switch: nothing is copied while this is false.
    pub enabled: bool,
    /// What identifies a session. Without it, each request is a session of its own.
    pub session_key: Option<SessionKey>,
    /// The share of sessions to copy, from 0 to 1.
    pub sample_ratio: f64,
    /// If not empty, only inbound requests that match one of these routes are copied.
    pub include_routes: Vec<String>,
    /// Inbound requests that match one of these routes are not copied.
    pub exclude_routes: Vec<String>,
    /// Outbound routes whose recorded answers may serve any request, such as a token refresh.
    pub context_free_routes: Vec<String>,
    /// An exchange with a larger request or response body is dropped.
    pub max_body_bytes: ByteSize,
}

/// Where a request carries its session key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SessionKey {
    /// The cookie with this name.
    Cookie(String),
    /// The header with this name, in any case.
    Header(String),
    /// This claim of the bearer token in `Authorization`.
    JwtClaim(String),
}

impl CaptureConfig {
    pub(crate) fn validate(&self) -> Result<(), InvalidValue> {
        let is_ratio = (0.0..=1.0).contains(&self.sample_ratio);
        InvalidValue::check(
            is_ratio,
            "capture.sample_ratio",
            self.sample_ratio,
            "it must be from 0 to 1",
        )
    }
}

impl Default for CaptureConfig {
    fn default() -> Self {
        Self {
            enabled: true,
            session_key: None,
            sample_ratio: 1.0,
            include_routes: Vec::new(),
            exclude_routes: Vec::new(),
            context_free_routes: Vec::new(),
            max_body_bytes: ByteSize::mib(8),
        }
    }
}
