//! The comparisons of one partition, and what they have learned.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use shadowtee_capture::{
    Capture, CaptureKind, Exchange, Outcome, RecordHeader, Request, SessionId, Timestamp,
};
use shadowtee_config::CompareConfig;
use shadowtee_verdict::{
    Comparison, Difference, GroupKey, MAX_EXAMPLE_COUNT, Side, Verdict, VerdictKind,
};

use crate::identifier::{AliasStatistics, Rewriter, SessionState, echo_generated_values};
use crate::input::{Sides, TextMasker};
use crate::profile::SharedProfile;
use crate::scope::{Notes, Settings};

const MAX_EXAMPLE_GROUP_COUNT: usize = 4096;

/// How the sides of a run are set up.
#[derive(Clone, Copy, Debug)]
pub struct RunTraits {
    /// Whether their rows are observed.
    pub has_database: bool,
    /// Whether their messages are observed.
    pub has_message_sink: bool,
    /// Whether they see the capture's time.
    pub has_virtual_clock: bool,
}

/// Compares the requests of one partition.
pub struct Comparator {
    pub(crate) settings: Settings,
    aliases: AliasStatistics,
    /// The timestamps of each group's earliest requests, in order. `None` if every request gets evidence.
    example_times: Option<RefCell<HashMap<GroupKey, Vec<Timestamp>>>>,
}

impl Comparator {
    /// Creates a comparator that builds evidence only for the first examples of each group.
    pub fn new(config: &CompareConfig, masker: Arc<dyn TextMasker>, traits: RunTraits) -> Self {
        let RunTraits { has_database, has_message_sink, has_virtual_clock } = traits;
        let settings = Settings {
            masker,
            has_database,
            has_message_sink,
            has_virtual_clock,
            ..Settings::without_masking(config)
        };
        Self {
            settings,
            aliases: AliasStatistics::default(),
            example_times: Some(RefCell::default()),
        }
    }

    /// Makes it a difference if a known secret verifies the control's JSON Web Token or password hash, and
    /// not the candidate's. `find_secret` returns the index of the secret that verifies its argument.
    pub fn with_secret_finder(
        mut self,
        find_secret: impl Fn(&str) -> Option<usize> + Send + 'static,
    ) -> Self {
        self.settings.find_secret = Box::new(find_secret);
        self
    }

    /// Makes the comparator use and extend `profile`. Its other users must compare the same versions under the
    /// same rules.
    pub fn with_profile(mut self, profile: SharedProfile) -> Self {
        self.settings.profile = profile;
        self
    }

    /// Makes the comparator build evidence for every request.
    pub fn with_full_evidence(self) -> Self {
        Self { example_times: None, ..self }
    }

    /// A number that increases whenever a field is found to be noise, or its format grows.
    pub fn profile_version(&self) -> u64 {
        self.settings.profile.read().version()
    }

    /// Returns the request of `capture` with each side's own identifiers. `Content-Length` is not
    /// updated.
    pub fn rewrite_request(&self, session: &mut SessionState, capture: &Capture) -> Sides<Request> {
        let request = &capture.exchange.request;
        if session.mapping_count() == 0 {
            return Sides { candidate: request.clone(), control: request.clone() };
        }
        let mut rewriter = Rewriter::new(session, Some(&self.aliases));
        let requests = rewriter.rewrite_request(request);
        for index in rewriter.used_indexes {
            session.mark_used(index);
        }
        requests
    }

    /// Returns the answer of `recording` to `call`, with the identifiers of `side`. `Content-Length`
    /// is not updated.
    pub fn rewrite_answer(
        &self,
        session: &SessionState,
        side: Side,
        recording: &Exchange,
        call: &Request,
    ) -> Outcome {
        let mut outcome = recording.outcome.clone();
        if let Some(response) = outcome.received_response_mut() {
            crate::identifier::echo_call_ids(&recording.request, call, response);
            // An echoed value comes first, because its token may equal a mapped value by chance.
            echo_generated_values(&recording.request, call, response);
            if session.mapping_count() > 0 {
                Rewriter::new(session, None).rewrite_response(response, side);
            }
        }
        outcome
    }

    /// Whether the request at `timestamp` is among the earliest so far with one of its `differences`. Requests are
    /// compared out of order.
    pub(crate) fn needs_evidence(
        &self,
        route: &str,
        timestamp: Timestamp,
        differences: &[Difference],
    ) -> bool {
        let Some(example_times) = &self.example_times else {
            return true;
        };
        let (mut example_times, mut is_needed) = (example_times.borrow_mut(), false);
        for difference in differences {
            let key = GroupKey::new(route, difference);
            if example_times.len() < MAX_EXAMPLE_GROUP_COUNT || example_times.contains_key(&key) {
                let times = example_times.entry(key).or_default();
                let index = times.partition_point(|&time| time <= timestamp);
                is_needed |= index < MAX_EXAMPLE_COUNT;
                times.insert(index, timestamp);
                times.truncate(MAX_EXAMPLE_COUNT);
            }
        }
        is_needed
    }
}

/// Returns a comparison without measurements and evidence.
pub(crate) fn build_comparison(
    header: &RecordHeader,
    route: String,
    kind: VerdictKind,
    differences: Vec<Difference>,
    notes: Notes,
) -> Comparison {
    let session = match header.kind {
        CaptureKind::Inbound { session, .. } => session,
        _ => SessionId::default(),
    };
    let (capture_id, timestamp) = (header.id, header.timestamp);
    let Notes { noise, unconfirmed_fields, used_rules, relies_on_rule, schema_changes } = notes;
    Comparison {
        noise,
        unconfirmed_fields,
        used_rules,
        relies_on_rule,
        schema_changes,
        ..Verdict { capture_id, session, timestamp, route, kind, differences }.into()
    }
}
