//! How a run replays captures.

use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::InvalidValue;

const MAX_CONCURRENCY: usize = 4096;
const MAX_EXECUTOR_COUNT: usize = 16;
const MAX_WAIT: Duration = Duration::from_hours(1);

/// `[replay]`
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ReplayConfig {
    /// The service under test.
    pub candidate: Option<String>,
    /// The service that production runs. Every run needs one.
    pub control: Option<String>,
    /// The pairs of executors that serve one partition's sessions. With 1, a single process of each side
    /// gets all of them.
    pub executor_count: usize,
    /// Each shard's slots are split among this many partitions. With 0, a run chooses the number as it starts.
    pub sandboxes_per_shard: u16,
    /// With 1, a partition starts one request at a time. All other values have the same effect.
    pub concurrency: usize,
    /// A session ends after this long without a request.
    #[serde(with = "humantime_serde")]
    pub idle_timeout: Duration,
    /// A session ends this long after its first request.
    #[serde(with = "humantime_serde")]
    pub max_age: Duration,
    /// How long after its response a request may still make outbound calls and write rows.
    #[serde(with = "humantime_serde")]
    pub call_window: Duration,
    /// How long a replayed request may take.
    #[serde(with = "humantime_serde")]
    pub request_timeout: Duration,
    /// A live run that falls further behind than this sheds whole sessions.
    #[serde(with = "humantime_serde")]
    pub max_lag: Duration,
    /// Whether services and their databases see the time of the capture instead of the real time.
    pub virtual_clock: bool,
    /// `[replay.jwt]`
    pub jwt: JwtConfig,
}

/// `[replay.jwt]`: how the sandboxed services get the keys that sign replayed JSON Web Tokens.
/// Tokens are signed again only if a URL or a variable is set.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct JwtConfig {
    /// The URLs from which the service fetches its JSON Web Key Set.
    pub jwks_urls: Vec<String>,
    /// The environment variable from which the service reads its HMAC secret.
    pub secret_variable: Option<String>,
    /// The environment variable from which the service reads its RSA public key as PEM.
    pub public_key_variable: Option<String>,
    /// The statuses with which the service answers a token whose signature is invalid.
    pub rejection_statuses: Vec<u16>,
}

impl Default for JwtConfig {
    fn default() -> Self {
        Self {
            jwks_urls: Vec::new(),
            secret_variable: None,
            public_key_variable: None,
            rejection_statuses: vec![401],
        }
    }
}

/// `[worker.NAME]`
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerConfig {
    /// The memory for captures and uncommitted verdicts, shared by the worker's partitions.
    pub buffer_bytes: ByteSize,
}

impl Default for ReplayConfig {
    fn default() -> Self {
        Self {
            candidate: None,
            control: None,
            executor_count: 1,
            sandboxes_per_shard: 0,
            concurrency: 32,
            idle_timeout: Duration::from_mins(30),
            max_age: Duration::from_hours(12),
            call_window: Duration::from_secs(5),
            request_timeout: Duration::from_secs(30),
            max_lag: Duration::from_mins(10),
            virtual_clock: true,
            jwt: JwtConfig::default(),
        }
    }
}

impl Default for WorkerConfig {
    fn default() -> Self {
        Self { buffer_bytes: ByteSize::mib(640) }
    }
}

impl ReplayConfig {
    pub(crate) fn validate(&self) -> Result<(), InvalidValue> {
        InvalidValue::check(
            (1..=MAX_EXECUTOR_COUNT).contains(&self.executor_count),
            "replay.executor_count",
            self.executor_count,
            format_args!("it must be from 1 to {MAX_EXECUTOR_COUNT}"),
        )?;
        InvalidValue::check(
            (1..=MAX_CONCURRENCY).contains(&self.concurrency),
            "replay.concurrency",
            self.concurrency,
            format_args!("it must be from 1 to {MAX_CONCURRENCY}"),
        )?;
        for (key, value) in [
            ("replay.idle_timeout", self.idle_timeout),
            ("replay.max_age", self.max_age),
            ("replay.request_timeout", self.request_timeout),
            ("replay.max_lag", self.max_lag),
        ] {
            InvalidValue::check(!value.is_zero(), key, value, "it must be positive")?;
        }
        for (key, value) in [
            ("replay.call_window", self.call_window),
            ("replay.request_timeout", self.request_timeout),
        ] {
            InvalidValue::check(value <= MAX_WAIT, key, value, "it must be at most 1h")?;
        }
        self.jwt.validate()
    }
}

impl JwtConfig {
    fn validate(&self) -> Result<(), InvalidValue> {
        for url in &self.jwks_urls {
            InvalidValue::check(
                (url.starts_with("http://") || url.starts_with("https://")) && !url.contains('?'),
                "replay.jwt.jwks_urls",
                url,
                "it must be an http or https URL without a query",
            )?;
        }
        for (key, name) in [
            ("replay.jwt.secret_variable", &self.secret_variable),
            ("replay.jwt.public_key_variable", &self.public_key_variable),
        ] {
            if let Some(name) = name {
                let is_valid = !name.is_empty() && !name.contains(['=', '\0']);
                InvalidValue::check(is_valid, key, name, "it must name an environment variable")?;
            }
        }
        Ok(())
    }
}
