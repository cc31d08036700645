//! Why verdicts are inconclusive, and what to do about it.

use std::cmp::Reverse;

use serde::Serialize;
use shadowtee_verdict::{InconclusiveReason, Location, RunSummary};

/// The inconclusive verdicts with one reason.
#[derive(Clone, Debug, Serialize)]
pub struct InconclusiveCause {
    /// The reason.
    pub reason: InconclusiveReason,
    /// The number of verdicts.
    pub count: u64,
    /// What the reason means.
    pub description: &'static str,
    /// What would make such verdicts conclusive.
    pub advice: &'static str,
    /// The fields that differed, most frequent first.
    pub fields: Vec<FieldCount>,
}

/// The number of requests in which one field differed.
#[derive(Clone, Debug, Serialize)]
pub struct FieldCount {
    /// The route, channel and field.
    #[serde(flatten)]
    pub location: Location,
    /// The number of requests.
    pub count: u64,
}

/// Returns one sentence on what would make verdicts with `reason` conclusive.
pub fn get_advice(reason: InconclusiveReason) -> &'static str {
    use InconclusiveReason::*;
    match reason {
        Masking | ControlDiffers => {
            "`shadowtee report --calibration` names the likely input; keep it in the policy unless it is personal data."
        }
        State | StaleState => {
            "Use `database.snapshot.method = \"follow\"`, or a newer snapshot, so that the sandbox has what other writers changed; `shadowtee report --calibration` shows whether a tokenized input may be the cause instead."
        }
        Clock => {
            "Run `shadowtee doctor` on the workers to check that their sandboxes can set the clock."
        }
        Budget => "Add workers, or replay the range again with `shadowtee run start --range-of`.",
        NotReproduced | ReplayRace => {
            "Look for a race in these fields, and replay a session with `shadowtee replay --session`."
        }
        Nondeterministic => {
            "If any value is correct in these fields, add a `generated` or `unordered` rule."
        }
        SessionGap | IncompleteRecording => {
            "Remove the cause of the drops that `shadowtee ledger` shows, and check that a recorder sees every call."
        }
        AmbiguousCall => "Propagate the `baggage` header to outbound calls.",
        AmbiguousRows => "Replay the range again with `shadowtee run start --range-of`.",
        UnverifiedRows => "Resolve the other inconclusive verdicts of these sessions first.",
        UnknownSignature => {
            "List in `replay.jwt.rejection_statuses` only the statuses of an invalid signature."
        }
        ProductionFailed => "Look for timeouts and resets in production's own logs.",
        ControlFailed => "Read the control's log on the worker, and check its limits and timeouts.",
        SandboxFailed => {
            "`shadowtee status` and the worker's log name the failure; then replay the range again."
        }
        UncertainOrder => {
            "Route each session through one gateway, or lower the latency between agents and the log."
        }
    }
}

/// Returns each reason that occurred, most frequent first.
pub(crate) fn list_inconclusive_causes(summary: &RunSummary) -> Vec<InconclusiveCause> {
    let causes = summary.count_inconclusive_reasons().into_iter().map(|(reason, count)| {
        let mut fields = Vec::new();
        for (route, counts) in &summary.routes {
            for (&channel, names) in counts.inconclusive_fields.get(&reason).into_iter().flatten() {
                fields.extend(names.iter().map(|(field, &count)| {
                    let location = Location { route: route.clone(), channel, field: field.clone() };
                    FieldCount { location, count }
                }));
            }
        }
        fields.sort_by_key(|field| Reverse(field.count));
        let (description, advice) = (reason.description(), get_advice(reason));
        InconclusiveCause { reason, count, description, advice, fields }
    });
    let mut causes: Vec<_> = causes.collect();
    causes.sort_by_key(|cause| Reverse(cause.count));
    causes
}
