//! Decides whether an exchange is copied.

use std::time::SystemTime;

use shadowtee_capture::{BAGGAGE_HEADER, DropReason, IneligibleReason, SessionHash};
use shadowtee_config::{CaptureConfig, RoutePattern, SessionKey};

use super::baggage::{Skip, parse_member};
use crate::RequestHead;
use crate::frame::Origin;

/// The number of values of `SessionHash::rank`.
const RANK_COUNT: f64 = (1_u64 << 32) as f64;

/// A `CaptureConfig`, prepared for the request thread.
pub(super) struct Rules {
    pub is_enabled: bool,
    pub session_key: Vec<SessionKey>,
    pub sample_ratio: f64,
    pub max_body_bytes: u64,
    include_routes: Vec<RoutePattern>,
    exclude_routes: Vec<RoutePattern>,
    context_free_routes: Vec<RoutePattern>,
}

fn parse_routes(routes: &[String]) -> Result<Vec<RoutePattern>, String> {
    let parse = |route: &String| route.parse().map_err(|error| format!("route {route:?}: {error}"));
    routes.iter().map(parse).collect()
}

fn matches_any<H>(routes: &[RoutePattern], head: &RequestHead<'_, H>) -> bool {
    routes.iter().any(|route| route.matches(head.method, head.authority, head.target))
}

impl Rules {
    pub fn compile(config: &CaptureConfig, now: SystemTime) -> Result<Self, String> {
        Ok(Self {
            is_enabled: config.enabled,
            session_key: config.session_key.clone(),
            sample_ratio: config.get_sample_ratio(now),
            max_body_bytes: config.max_body_bytes.as_u64(),
            include_routes: parse_routes(&config.include_routes)?,
            exclude_routes: parse_routes(&config.exclude_routes)?,
            context_free_routes: parse_routes(&config.context_free_routes)?,
        })
    }

    pub fn check_route<H>(&self, head: &RequestHead<'_, H>) -> Result<(), Skip> {
        let is_included = self.include_routes.is_empty() || matches_any(&self.include_routes, head);
        if is_included && !matches_any(&self.exclude_routes, head) {
            Ok(())
        } else {
            Err(Skip::Ineligible(IneligibleReason::RouteFilter))
        }
    }

    /// Samples and sheds by rank alone, so a host that keeps fewer sessions keeps a subset of what
    /// every other host keeps.
    pub fn check_session(&self, session: SessionHash, shed_ratio: f64) -> Result<(), Skip> {
        let rank = f64::from(session.rank()) / RANK_COUNT;
        if rank >= self.sample_ratio {
            Err(Skip::Ineligible(IneligibleReason::Sampling))
        } else if rank >= self.sample_ratio * (1.0 - shed_ratio) {
            Err(Skip::Dropped(DropReason::SessionShed))
        } else {
            Ok(())
        }
    }

    /// A call shares the fate of its request, unless any request may need its answer.
    pub fn classify_call<'a, H>(&self, head: &RequestHead<'a, H>) -> Result<Origin, Skip>
    where
        H: Iterator<Item = (&'a [u8], &'a [u8])> + Clone,
    {
        if matches_any(&self.context_free_routes, head) {
            return Ok(Origin::ContextFreeCall);
        }
        let member = (head.headers.clone())
            .filter(|(name, _)| name.eq_ignore_ascii_case(BAGGAGE_HEADER.as_bytes()))
            .find_map(|(_, value)| parse_member(value));
        Ok(match member.transpose()? {
            Some(context) => Origin::Call { parent: context.parent, slot: context.slot },
            None => Origin::UncorrelatedCall,
        })
    }
}
