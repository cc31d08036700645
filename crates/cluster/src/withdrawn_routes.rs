//! The routes that were removed from `capture.context_free_routes`. The log still has their calls.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use shadowtee_capture::{Request, Timestamp};
use shadowtee_config::RoutePattern;

/// Which calls are no longer context-free, and since when.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawnRoutes {
    /// When each pattern was removed.
    removal_times: BTreeMap<String, Timestamp>,
    /// The active patterns, which may match a part of the removed ones' calls.
    active_routes: Vec<String>,
}

impl WithdrawnRoutes {
    /// Whether no route is withdrawn.
    pub fn is_empty(&self) -> bool {
        self.removal_times.is_empty()
    }

    /// Records that `active_routes` replaced `previous_routes` at `time`.
    pub fn record_change(
        &mut self,
        previous_routes: Vec<String>,
        active_routes: Vec<String>,
        time: Timestamp,
    ) {
        self.removal_times.extend(previous_routes.into_iter().map(|route| (route, time)));
        self.removal_times.retain(|route, _| !active_routes.contains(route));
        self.active_routes = if self.is_empty() { Vec::new() } else { active_routes };
    }

    /// Returns when `call` stopped being context-free, or `None` if it still is or never was.
    pub fn find_removal_time(&self, call: &Request) -> Option<Timestamp> {
        let matches_call = |route: &String| {
            route.parse::<RoutePattern>().is_ok_and(|pattern| {
                pattern.matches(
                    call.method.as_bytes(),
                    call.authority.as_bytes(),
                    call.target.as_bytes(),
                )
            })
        };
        let removals = self.removal_times.iter().filter(|(route, _)| matches_call(route));
        let time = removals.map(|(_, &time)| time).max()?;
        (!self.active_routes.iter().any(matches_call)).then_some(time)
    }
}
