//! What the tee copies.

use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

use crate::{InvalidValue, RoutePattern, SessionKey};

const MAX_SESSION_SOURCE_COUNT: usize = 8;
const MAX_ROUTE_COUNT: usize = 256;
const MAX_ROUTE_LENGTH: usize = 256;

/// `[capture]`. The controller distributes it to every tee, which applies it without a restart.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CaptureConfig {
    /// The kill switch: nothing is copied while this is false.
    pub enabled: bool,
    /// What identifies a session: the first of these sources that a request has. Without one, the
    /// request is a session of its own.
    #[serde(with = "crate::session_key")]
    pub session_key: Vec<SessionKey>,
    /// The share of sessions to copy, from 0 to 1.
    pub sample_ratio: f64,
    /// Approaches `sample_ratio` gradually.
    pub sample_ramp: Option<SampleRamp>,
    /// If not empty, only inbound requests that match one of these routes are copied.
    pub include_routes: Vec<String>,
    /// Inbound requests that match one of these routes are not copied.
    pub exclude_routes: Vec<String>,
    /// Outbound routes whose recorded answers may serve any request, such as a token refresh.
    pub context_free_routes: Vec<String>,
    /// An exchange with a larger request or response body is dropped.
    #[serde(serialize_with = "crate::size::serialize_exactly")]
    pub max_body_bytes: ByteSize,
    /// Lets processes that cannot lock their memory hold unmasked data on a host with swap. It is
    /// off because that data could reach the disk. Turn it on where the swap is encrypted, or the
    /// data is synthetic. See `journal/defaults.md`.
    pub allow_swap: bool,
}

/// `[capture.sample_ramp]`: a linear change from `initial_ratio` to `sample_ratio`.
///
/// It follows the wall clock, so all gateways sample the same sessions without coordination.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SampleRamp {
    /// When the change starts, as an RFC 3339 string in UTC.
    #[serde(with = "humantime_serde")]
    pub start: SystemTime,
    /// How long the change takes.
    #[serde(with = "humantime_serde")]
    pub duration: Duration,
    /// The share of sessions to copy until `start`.
    #[serde(default)]
    pub initial_ratio: f64,
}

impl CaptureConfig {
    /// Returns the share of sessions to copy at `now`.
    pub fn get_sample_ratio(&self, now: SystemTime) -> f64 {
        let Some(ramp) = &self.sample_ramp else { return self.sample_ratio };
        match now.duration_since(ramp.start) {
            Err(_) => ramp.initial_ratio,
            Ok(elapsed) if elapsed >= ramp.duration => self.sample_ratio,
            Ok(elapsed) => {
                let progress = elapsed.div_duration_f64(ramp.duration);
                ramp.initial_ratio + (self.sample_ratio - ramp.initial_ratio) * progress
            }
        }
    }

    /// Checks the requirements that the types cannot express.
    pub fn validate(&self) -> Result<(), InvalidValue> {
        let initial_ratio = self.sample_ramp.as_ref().map_or(0.0, |ramp| ramp.initial_ratio);
        for (key, ratio) in [
            ("capture.sample_ratio", self.sample_ratio),
            ("capture.sample_ramp.initial_ratio", initial_ratio),
        ] {
            InvalidValue::check(
                (0.0..=1.0).contains(&ratio),
                key,
                ratio,
                "it must be from 0 to 1",
            )?;
        }
        InvalidValue::check(
            self.session_key.len() <= MAX_SESSION_SOURCE_COUNT,
            "capture.session_key",
            &self.session_key,
            format_args!("the limit is {MAX_SESSION_SOURCE_COUNT} sources"),
        )?;
        for SessionKey::Cookie(name) | SessionKey::Header(name) | SessionKey::JwtClaim(name) in
            &self.session_key
        {
            let is_name = (1..=256).contains(&name.len()) && name.trim() == name;
            let requirement = "a name has 1 to 256 bytes and no surrounding space";
            InvalidValue::check(is_name, "capture.session_key", name, requirement)?;
        }
        validate_routes("capture.include_routes", &self.include_routes)?;
        validate_routes("capture.exclude_routes", &self.exclude_routes)?;
        validate_routes("capture.context_free_routes", &self.context_free_routes)
    }
}

fn validate_routes(key: &str, routes: &[String]) -> Result<(), InvalidValue> {
    InvalidValue::check(
        routes.len() <= MAX_ROUTE_COUNT,
        key,
        format_args!("[{} routes]", routes.len()),
        format_args!("the limit is {MAX_ROUTE_COUNT}"),
    )?;
    for route in routes {
        let requirement = format_args!("the limit is {MAX_ROUTE_LENGTH} bytes");
        InvalidValue::check(route.len() <= MAX_ROUTE_LENGTH, key, route, requirement)?;
        if let Err(requirement) = route.parse::<RoutePattern>() {
            InvalidValue::check(false, key, route, requirement)?;
        }
    }
    Ok(())
}

impl Default for CaptureConfig {
    fn default() -> Self {
        Self {
            enabled: true,
            session_key: Vec::new(),
            sample_ratio: 1.0,
            sample_ramp: None,
            include_routes: Vec::new(),
            exclude_routes: Vec::new(),
            context_free_routes: Vec::new(),
            max_body_bytes: ByteSize::mib(8),
            allow_swap: false,
        }
    }
}
