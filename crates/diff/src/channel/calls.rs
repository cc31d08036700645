//! The channel of outbound calls. A field is `METHOD host/template`, then `path`, `query.NAME`,
//! `headers.NAME` or `body`.
//!
//! Retries are folded into the call that they repeat. The order of calls is not compared.

use std::borrow::Cow;

use shadowtee_capture::{Capture, Exchange, Failure, Outcome, Request};
use shadowtee_verdict::{Channel, DifferenceKind, Side};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::message::{are_headers_equal, build_headers};
use super::walk_side;
use crate::body::{Format, decode, decode_message_body, elide_json_bodies, parse_form};
use crate::findings::Findings;
use crate::identifier::{FieldName, SessionState};
use crate::input::{CallAnswer, ObservedCall, Production, is_safe_method};
use crate::judge::{Control, Judge, get_name};
use crate::pairing::pair_elements;
use crate::rules::Rules;
use crate::text::{Term, align_terms};
use crate::value::Value;
use crate::walk::{Delta, Operand, Walker};

const IDEMPOTENCY_HEADERS: &[&str] =
    &["idempotency-key", "x-idempotency-key", "paypal-request-id", "i-twilio-idempotency-token"];

/// The calls and the refused destinations of one side.
pub(crate) type SideCalls<'a> = (&'a [ObservedCall], &'a [String]);

/// A call together with its retries.
struct Call<'a> {
    /// `METHOD host/template`.
    label: Cow<'a, str>,
    request: &'a Request,
    tree: Value<'a>,
    /// Whether every attempt failed in a way that invites a retry.
    has_failed: bool,
    /// Whether the provider may have executed an attempt that failed.
    is_uncertain: bool,
}

/// A caller that closes a call after a successful head has no reason to repeat it.
fn is_retryable(Exchange { request, outcome }: &Exchange) -> bool {
    outcome.failure() == Some(Failure::Reset)
        || outcome.received_response().is_none_or(|response| {
            matches!(response.status, 408 | 429 | 500..)
                // The first attempt with this key is still running.
                || (response.status == 409 && get_idempotency_key(request).is_some())
                || response.headers.get("stripe-should-retry") == Some(b"true")
        })
}

fn is_uncertain(outcome: &Outcome) -> bool {
    match outcome.failure() {
        Some(failure) => failure != Failure::ConnectFailed,
        None => outcome.received_response().is_some_and(|response| response.status >= 500),
    }
}

/// Returns the header value by which a provider recognizes a retry of `request`.
pub fn get_idempotency_key(request: &Request) -> Option<&[u8]> {
    IDEMPOTENCY_HEADERS
        .iter()
        .find_map(|name| request.headers.get(name))
        .filter(|key| !key.is_empty())
}

fn build_tree(request: &Request) -> Value<'_> {
    build_tree_with_body(request, decode_message_body(&request.headers, &request.body))
}

fn build_tree_with_body<'a>(request: &'a Request, body: Value<'a>) -> Value<'a> {
    Value::Object(vec![
        ("body".into(), body),
        ("path".into(), Value::String(request.path().into())),
        ("query".into(), Value::Object(parse_form(request.query().unwrap_or_default()))),
        ("headers".into(), build_headers(&request.headers)),
    ])
}

/// Folds each retry into its call. An attempt has the recording that answered it, if any. It is a
/// retry if it repeats an earlier one with the same idempotency key, or, without a key, repeats one
/// that failed. The exception is an attempt that production did not make and that may execute an
/// uncertain call a second time.
fn fold_retries<'a>(
    attempts: impl Iterator<Item = (Cow<'a, str>, &'a Request, Option<&'a Exchange>)>,
) -> Vec<Call<'a>> {
    let mut calls = Vec::<Call>::new();
    for (label, request, recording) in attempts {
        let key = get_idempotency_key(request);
        let has_failed = recording.is_none_or(is_retryable);
        let is_uncertain = recording.is_some_and(|recording| is_uncertain(&recording.outcome));
        let may_repeat = recording.is_some()
            || is_safe_method(&request.method)
            || matches!(&*request.method, "PUT" | "DELETE");
        let original = calls.iter_mut().rev().find(|call| {
            (key.is_some() || (call.has_failed && (may_repeat || !call.is_uncertain)))
                && (&call.request.target, &call.request.body) == (&request.target, &request.body)
                && (&call.request.method, &call.request.authority)
                    == (&request.method, &request.authority)
                && get_idempotency_key(call.request) == key
        });
        match original {
            Some(call) => {
                call.has_failed &= has_failed;
                call.is_uncertain |= is_uncertain;
            }
            None => {
                let tree = build_tree(request);
                calls.push(Call { label, request, tree, has_failed, is_uncertain });
            }
        }
    }
    calls
}

pub(crate) fn format_label(request: &Request, template: &str) -> String {
    [&request.method, " ", &request.authority, template].concat()
}

/// Returns the label of the recording with the same route as `request`, or else a label without the
/// path segments that may be identifiers.
fn find_label<'a>(request: &Request, recordings: &[Capture], labels: &'a [String]) -> Cow<'a, str> {
    let segments = || request.path().split('/');
    let has_same_route = |recording: &Capture| {
        let (recorded, template) = (&recording.exchange.request, recording.route.split('/'));
        (&recorded.method, &recorded.authority) == (&request.method, &request.authority)
            && template.clone().count() == segments().count()
            && template
                .zip(segments())
                .all(|(expected, actual)| expected.contains('{') || expected == actual)
    };
    recordings
        .iter()
        .position(has_same_route)
        .map(|index| Cow::from(&labels[index]))
        .unwrap_or_else(|| {
            let is_data = |segment: &str| {
                segment.len() > 3 && segment.contains(|character: char| character.is_ascii_digit())
            };
            let template: Vec<_> =
                segments().map(|segment| if is_data(segment) { "{}" } else { segment }).collect();
            format_label(request, &template.join("/")).into()
        })
}

/// Whether a side made exactly the recorded calls, in order and modulo its known identifiers.
fn are_calls_equal(
    session: &SessionState,
    side: Side,
    recordings: &[Capture],
    (calls, refusals): SideCalls,
) -> bool {
    let is_equal = |expected, actual| session.is_equal_modulo_identifiers(side, expected, actual);
    refusals.is_empty()
        && calls.len() == recordings.len()
        && calls.iter().enumerate().all(|(index, ObservedCall { request, answer })| {
            let expected = &recordings[index].exchange.request;
            // Only `fold_retries` can tell whether a repeated call is a retry.
            let is_repeat = |earlier: &Capture| earlier.exchange.request.target == expected.target;
            *answer == CallAnswer::Recording(index)
                && is_equal(expected.target.as_bytes(), request.target.as_bytes())
                && is_equal(&expected.body, &request.body)
                && are_headers_equal(session, side, &expected.headers, &request.headers)
                && !recordings[..index].iter().any(is_repeat)
        })
}

/// Compares the calls of each side with production's. Returns whether the control has a difference
/// from production that the candidate lacks.
pub(crate) fn compare_calls(
    findings: &Findings,
    session: &mut SessionState,
    production: &Production,
    candidate: SideCalls,
    control: Option<SideCalls>,
) -> bool {
    let recordings = &production.calls;
    if are_calls_equal(session, Side::Candidate, recordings, candidate)
        && control
            .is_none_or(|control| are_calls_equal(session, Side::Control, recordings, control))
    {
        return false;
    }
    let labels: Vec<_> =
        recordings.iter().map(|call| format_label(&call.exchange.request, &call.route)).collect();
    let expected = fold_retries(
        recordings
            .iter()
            .zip(&labels)
            .map(|(call, label)| (label.into(), &call.exchange.request, Some(&call.exchange))),
    );
    let [candidate_calls, control_calls] = [Some(candidate), control].map(|side| {
        let (calls, refusals) = side?;
        let attempts = calls.iter().filter_map(|ObservedCall { request, answer }| match *answer {
            CallAnswer::Shared => None,
            CallAnswer::Recording(index) if index < recordings.len() => {
                Some((Cow::from(&labels[index]), request, Some(&recordings[index].exchange)))
            }
            _ => Some((find_label(request, recordings, &labels), request, None)),
        });
        Some((fold_retries(attempts), refusals))
    });
    let [candidate_deltas, control_deltas] =
        [(Side::Candidate, &candidate_calls), (Side::Control, &control_calls)].map(
            |(side, calls)| {
                let (calls, refusals) = calls.as_ref()?;
                Some(walk_side(findings, session, side, |walker| {
                    walk_calls(walker, &expected, calls);
                    walk_refusals(walker, refusals);
                }))
            },
        );
    let control = control_deltas.as_deref().map_or(Control::Absent, Control::Deltas);
    let judge = Judge { findings, production: Some(production), channel: Channel::Calls, control };
    judge.judge(session, candidate_deltas.as_deref().unwrap_or_default())
}

fn describe<'v>(text: impl Into<Cow<'v, str>>) -> Option<Operand<'v>> {
    Some(Operand::Owned(Value::String(text.into())))
}

fn describe_count<'v>(call_count: usize) -> Option<Operand<'v>> {
    describe(format!("{call_count} {}", if call_count == 1 { "call" } else { "calls" }))
}

fn walk_calls<'v>(walker: &mut Walker<'_, 'v>, expected: &'v [Call<'v>], actual: &'v [Call<'v>]) {
    let mut labels: Vec<&str> = expected.iter().chain(actual).map(|call| &*call.label).collect();
    labels.sort_unstable();
    labels.dedup();
    for label in labels {
        let [left, right] = [expected, actual]
            .map(|calls| calls.iter().filter(|call| call.label == label).collect::<Vec<_>>());
        let pairing = pair_elements(
            &left,
            &right,
            |call| call.tree.list_features(),
            |left, right| left.tree.estimate_distance(&right.tree),
        );
        walker.descend(xxh3_64(label.as_bytes()), &[label], |walker| {
            let count_successes =
                |calls: &[&Call]| calls.iter().filter(|call| !call.has_failed).count();
            if left.len() != right.len() {
                let kind = match left.len() {
                    0 => DifferenceKind::Extra,
                    count if count < right.len() => DifferenceKind::Repeated,
                    _ => DifferenceKind::Missing,
                };
                walker.add(kind, describe_count(left.len()), describe_count(right.len()));
            } else if count_successes(&right) < count_successes(&left) {
                let (reference, actual) =
                    (describe("succeeded"), describe("failed and not retried"));
                walker.add(DifferenceKind::Missing, reference, actual);
            }
            for &(left_index, right_index) in &pairing.pairs {
                let trees = (&left[left_index].tree, &right[right_index].tree);
                walker
                    .descend(left_index as u64, &[" "], |walker| walker.compare(trees.0, trees.1));
            }
        });
    }
}

fn walk_refusals<'v>(walker: &mut Walker<'_, 'v>, refusals: &[String]) {
    let mut destinations: Vec<_> = refusals.iter().collect();
    destinations.sort_unstable();
    destinations.dedup();
    for destination in destinations {
        walker.descend(xxh3_64_with_seed(destination.as_bytes(), 1), &[destination], |walker| {
            walker.add(DifferenceKind::Refused, None, describe("refused"));
        });
    }
}

/// Calls `visit` with the name and text of each term in which two calls differ.
pub(crate) fn list_changed_terms(
    recorded: &Request,
    shadow: &Request,
    mut visit: impl FnMut(FieldName, &Term),
) {
    let rules = Rules::new(&[]);
    let findings = Findings::without_masking(&rules, "", 0);
    let bodies = elide_json_bodies([recorded, shadow].map(|call| (&call.headers, &*call.body)));
    let build_elided_trees = || {
        let [left, right] = [0, 1].map(|index| decode(Format::Json, &bodies.as_ref()?[index]).ok());
        Some((build_tree_with_body(recorded, left?), build_tree_with_body(shadow, right?)))
    };
    let trees = build_elided_trees().unwrap_or_else(|| (build_tree(recorded), build_tree(shadow)));
    let deltas: Vec<Delta> =
        walk_side(&findings, &SessionState::default(), Side::Candidate, |walker| {
            walker.compare(&trees.0, &trees.1);
        });
    for delta in &deltas {
        let Some((reference, actual)) = delta.as_texts() else { continue };
        for term in align_terms(reference, actual, &mut |_| false).unwrap_or_default() {
            visit(get_name(delta, &term, term.range.len() == reference.len()), &term);
        }
    }
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::{PartialResponse, Response};

    use super::*;

    #[test]
    fn closing_a_successful_response_early_does_not_make_a_repeat_a_retry() {
        let cases = [(200, Failure::Timeout), (503, Failure::Timeout), (200, Failure::Reset)];
        let outcomes = cases.map(|(status, failure)| {
            let response = Response { status, ..Response::default() };
            let body_duration = Default::default();
            Outcome::Partial(PartialResponse { response, failure, body_duration }.into())
        });
        let exchanges = outcomes.map(|outcome| Exchange { request: Request::default(), outcome });
        assert_eq!(exchanges.each_ref().map(is_retryable), [false, true, true]);
    }
}
