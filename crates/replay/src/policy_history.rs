//! Which calls from before a change of the policy are masked as the run's policy would mask them.

use foldhash::HashSet;
use shadowtee_capture::{Capture, Fingerprint, Timestamp};
use shadowtee_log::FingerprintPeriod;
use shadowtee_masking::{Masker, Policy, PolicyChange};

use crate::context::RunContext;

/// Each earlier policy is fetched and compiled as a partition starts.
const MAX_EARLIER_POLICY_COUNT: usize = 16;

pub(crate) struct PolicyHistory {
    /// No call up to this time is usable.
    pub start: Timestamp,
    /// The end of each earlier period, and how the run's policy differs from that period's.
    changes: Vec<(Timestamp, PolicyChange)>,
    /// The method and route of each unusable call so far. It has superseded the older ones.
    superseded_routes: HashSet<(String, String)>,
}

impl PolicyHistory {
    /// Compares the run's policy with those of the earlier `periods`, back to a change that affects every call.
    pub async fn fetch(context: &RunContext, periods: &[FingerprintPeriod]) -> Self {
        let mut periods = periods.iter().rev().skip_while(|it| it.range.after > context.run.start);
        let start = periods.next().map(|period| period.range.after).unwrap_or_default();
        let mut history =
            Self { start, changes: Vec::new(), superseded_routes: HashSet::default() };
        for period in periods.take(MAX_EARLIER_POLICY_COUNT) {
            let Some(change) = fetch_change(context, period.fingerprint).await else { break };
            history.changes.push((history.start, change));
            history.start = period.range.after;
        }
        history
    }

    /// Whether no policy since `call` masks it otherwise than the run's. One that does would hide its
    /// newer recordings. Pass the calls newest first: one that precedes an unusable call of its route is refused too.
    pub fn admit_call(&mut self, call: &Capture) -> bool {
        let mut changes = self.changes.iter().filter(|(end, _)| call.header.timestamp <= *end);
        let route = (call.exchange.request.method.clone(), call.route.clone());
        if changes.any(|(_, change)| change.affects_call(call)) {
            self.superseded_routes.insert(route);
            return false;
        }
        !self.superseded_routes.contains(&route)
    }
}

/// Returns `None` if the policy with `fingerprint` is unavailable, had another key, or affects every call.
async fn fetch_change(context: &RunContext, fingerprint: Fingerprint) -> Option<PolicyChange> {
    let policy = (context.host.controller.get_policy(fingerprint).await)
        .inspect_err(|error| tracing::warn!("cannot fetch the policy {fingerprint}: {error}"))
        .ok()??;
    let masker = Masker::new(&context.host.key, &Policy::parse_stored(&policy.text).ok()?);
    PolicyChange::compute(&masker, &context.masker).filter(|_| masker.fingerprint() == fingerprint)
}
