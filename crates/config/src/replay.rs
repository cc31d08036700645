//! How a run replays captures.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// `[replay]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplayConfig {
    /// The service under test.
    pub candidate: Option<String>,
    /// The service that production runs.
    pub control: Option<String>,
    /// Each shard's slots are split among this many sandboxes.
    pub sandboxes_per_shard: u16,
    /// A session ends after this long without a request.
    #[serde(with = "humantime_serde")]
    pub idle_timeout: Duration,
    /// A session ends this long after its first request.
    #[serde(with = "humantime_serde")]
    pub max_age: Duration,
    /// How long after its response a request may still make outbound calls.
    #[serde(with = "humantime_serde")]
    pub call_window: Duration,
    /// How long a replayed request may take.
    #[serde(with = "humantime_serde")]
    pub request_timeout: Duration,
    /// A live run that falls further behind than this sheds whole sessions.
    #[serde(with = "humantime_serde")]
    pub max_lag: Duration,
}

impl Default for ReplayConfig {
    fn default() -> Self {
        Self {
            candidate: None,
            control: None,
            sandboxes_per_shard: 1,
            idle_timeout: Duration::from_mins(30),
            max_age: Duration::from_hours(12),
            call_window: Duration::from_secs(5),
            request_timeout: Duration::from_secs(30),
            max_lag: Duration::from_mins(10),
        }
    }
}
