//! The settings that every agent applies.

use serde::{Deserialize, Serialize};
use shadowtee_capture::Fingerprint;
use shadowtee_config::CaptureConfig;

/// A masking policy, and its fingerprint under the cluster's key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ActivePolicy {
    /// The content of the policy file.
    pub text: String,
    /// A node that computes another fingerprint from `text` has another key or algorithm version.
    pub fingerprint: Fingerprint,
}

/// What `shadowtee apply` distributes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// The policy whose fingerprint the log accepts.
    pub policy: ActivePolicy,
    /// What the tees copy.
    pub capture: CaptureConfig,
}
