//! Relates each difference to the first difference of its session that explains it.

use shadowtee_verdict::{Channel, Difference, DifferenceKind, Disposition, Location};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::differences::Finding;
use crate::identifier::SessionState;
use crate::timestamp::Time;
use crate::value::Decimal;

const MAX_CAUSE_COUNT: usize = 8;

/// Identifies a wrong value wherever it reappears.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Signature {
    /// A hash of the expected and the actual value. Numbers count without their decimal point.
    pair: Option<u32>,
    /// A hash of the error of a number or time, which reappears in whatever is derived from it.
    error: Option<u32>,
}

impl Signature {
    pub(crate) fn new(terms: Option<(&str, &str)>) -> Self {
        let Some((expected, actual)) = terms else {
            return Self::default();
        };
        let hash_pair = |left, right| Some(xxh3_64_with_seed(left, xxh3_64(right)) as u32);
        if let Some((left, right)) = Time::parse(expected).zip(Time::parse(actual)) {
            return Self { pair: None, error: Some(left.get_minutes_until(right) as u32) };
        }
        let Some((left, right)) = Decimal::parse(expected).zip(Decimal::parse(actual)) else {
            return Self { pair: hash_pair(expected.as_bytes(), actual.as_bytes()), error: None };
        };
        // Unrelated counts are often wrong by the same small amount.
        let error = left
            .subtract(&right)
            .filter(|error| error.digits().len() > 1 || error.magnitude() >= 10.0);
        Self {
            pair: hash_pair(left.digits(), right.digits()),
            error: error.map(|error| xxh3_64(error.digits()) as u32),
        }
    }

    fn matches(self, other: Self) -> bool {
        (self.pair.is_some() && self.pair == other.pair)
            || (self.error.is_some() && self.error == other.error)
    }
}

/// A first cause that a session remembers.
#[derive(Clone, Debug)]
pub(crate) struct Cause {
    location: Location,
    signature: Signature,
    is_regression: bool,
    /// Whether it left the candidate with more or fewer rows or resources than the control.
    has_changed_state: bool,
}

/// The order in which the differences of one request can cause each other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// A call that got an error because production never made it.
    FailedCall,
    /// A different status, or no response.
    Outcome,
    Other,
}

fn get_stage(difference: &Difference) -> Stage {
    match (difference.channel, difference.kind) {
        (_, DifferenceKind::Refused | DifferenceKind::Repeated) => Stage::FailedCall,
        (Channel::Calls, DifferenceKind::Extra) if is_whole_call(difference) => Stage::FailedCall,
        (Channel::Response, _) if difference.field == "status" => Stage::Outcome,
        _ => Stage::Other,
    }
}

/// Whether the field is `METHOD destination` alone.
fn is_whole_call(difference: &Difference) -> bool {
    difference.field.matches(' ').count() < 2
}

/// Whether the field is a whole row or a whole store write.
fn is_whole_row(difference: &Difference) -> bool {
    match difference.channel {
        Channel::Rows => difference.field.contains(' '),
        channel => channel.is_whole_write(&difference.field),
    }
}

/// Whether a missing or extra row can explain `difference`.
fn depends_on_rows(difference: &Difference) -> bool {
    let is_element = difference.field.ends_with("[]")
        && matches!(difference.kind, DifferenceKind::Missing | DifferenceKind::Extra);
    let is_lookup_failure =
        |status: &Option<String>| matches!(status.as_deref(), Some("404" | "410" | "401"));
    let is_conflict = matches!(difference.candidate.as_deref(), Some("409"));
    is_element
        || (get_stage(difference) == Stage::Outcome
            && (is_conflict
                || is_lookup_failure(&difference.candidate)
                || is_lookup_failure(&difference.production)))
}

/// Sets the cause of each difference in `findings`, and remembers the first causes in `session`.
pub(crate) fn assign_causes(session: &mut SessionState, route: &str, findings: &mut [Finding]) {
    findings.sort_by_key(|Finding { difference, .. }| {
        (
            difference.disposition != Disposition::Regression,
            get_stage(difference),
            difference.channel,
        )
    });
    let regression_count =
        findings.partition_point(|found| found.difference.disposition == Disposition::Regression);
    let (regressions, others) = findings.split_at_mut(regression_count);
    link_differences(session, route, regressions.iter_mut(), true);
    let unattributed = others
        .iter_mut()
        .filter(|found| matches!(found.difference.disposition, Disposition::Unattributed(_)));
    link_differences(session, route, unattributed, false);
}

/// A regression is explained only by a regression, and any other difference only by its like.
fn link_differences<'a>(
    session: &mut SessionState,
    route: &str,
    findings: impl Iterator<Item = &'a mut Finding>,
    is_regression: bool,
) {
    // What everything else in this request follows from, once the request took another path.
    let mut failed_call: Option<Location> = None;
    let mut wrong_outcome: Option<Location> = None;
    for Finding { difference, signature } in findings {
        let location = Location {
            route: route.into(),
            channel: difference.channel,
            field: difference.field.clone(),
        };
        let stage = get_stage(difference);
        let causes = &mut session.data_mut().causes;
        let find_cause = |test: &dyn Fn(&Cause) -> bool| {
            causes
                .iter()
                .rev()
                .find(|cause| cause.is_regression == is_regression && test(cause))
                .map(|cause| cause.location.clone())
        };
        let cause = match stage {
            Stage::FailedCall => None,
            Stage::Outcome => failed_call.clone(),
            Stage::Other => wrong_outcome
                .clone()
                .or_else(|| find_cause(&|cause| cause.signature.matches(*signature)))
                .or_else(|| failed_call.clone().filter(|_| is_whole_row(difference))),
        }
        .or_else(|| find_cause(&|cause| cause.has_changed_state && depends_on_rows(difference)));

        let first_cause = cause.unwrap_or_else(|| location.clone());
        match stage {
            Stage::FailedCall => drop(failed_call.get_or_insert_with(|| first_cause.clone())),
            Stage::Outcome => wrong_outcome = Some(first_cause.clone()),
            Stage::Other => {}
        }
        difference.cause = (first_cause != location).then(|| first_cause.clone());
        let is_write_failure = stage == Stage::Outcome && !route.starts_with("GET ");
        let cause = Cause {
            location: first_cause,
            is_regression,
            signature: if stage == Stage::Other { *signature } else { Signature::default() },
            has_changed_state: is_write_failure || is_whole_row(difference),
        };
        remember_cause(causes, cause);
    }
}

fn remember_cause(causes: &mut Vec<Cause>, cause: Cause) {
    if !cause.has_changed_state && cause.signature == Signature::default() {
        return;
    }
    let get_identity =
        |cause: &Cause| (cause.signature, cause.is_regression, cause.has_changed_state);
    causes.retain(|known| get_identity(known) != get_identity(&cause));
    if causes.len() == MAX_CAUSE_COUNT {
        causes.remove(0);
    }
    causes.push(cause);
}
