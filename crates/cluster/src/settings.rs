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

/// A change that the controller applies to the settings that are active when it commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SettingsChange {
    /// Replaces the settings. It can turn the kill switch on, but not off.
    Replace(Box<Settings>),
    /// Sets only the given keys of `[capture]`.
    Adjust {
        /// False turns the kill switch on.
        enabled: Option<bool>,
        /// The share of sessions to copy. It ends `sample_ramp`.
        sample_ratio: Option<f64>,
    },
}

impl SettingsChange {
    /// Returns the settings that follow `active`.
    pub fn apply_to(&self, active: Option<&Settings>) -> Result<Settings, String> {
        match self {
            Self::Replace(settings) => {
                let mut settings = Settings::clone(settings);
                settings.capture.enabled &= active.is_none_or(|active| active.capture.enabled);
                Ok(settings)
            }
            Self::Adjust { enabled, sample_ratio } => {
                let mut settings = (active.cloned())
                    .ok_or("no settings are active yet: use `shadowtee apply` without options")?;
                let capture = &mut settings.capture;
                capture.enabled = enabled.unwrap_or(capture.enabled);
                if let Some(ratio) = *sample_ratio {
                    (capture.sample_ratio, capture.sample_ramp) = (ratio, None);
                }
                Ok(settings)
            }
        }
    }
}
