//! The channel of outbound calls. A field is `METHOD host/template`, then `path`, `query.NAME`,
//! `headers.NAME` or `body`.
//!
//! Retries are folded into the call that they repeat. The order of calls is not compared.

use std::borrow::Cow;
use std::collections::{BTreeSet, HashMap};

use shadowtee_capture::{Capture, Exchange, Failure, Outcome, Request, UNENDED_STREAM_HEADER};
use shadowtee_verdict::{Channel, DifferenceKind};

use super::credential::hash_signatures;
use super::message::{VERIFIED_SIGNATURE, are_headers_equal, build_headers, is_side_only_field};
use crate::body::{
    Format, decode, decode_message_body, describe_byte_order_mark, describe_call_spelling,
    describe_misplaced_declaration, elide_json_bodies, parse_form,
};
use crate::identifier::{FieldName, looks_random, renumber_calls};
use crate::input::{CallAnswer, Effect, ObservedCall, is_safe_method};
use crate::pair::{Pair, Relation, TimeTolerance};
use crate::scope::{Scope, Settings};
use crate::text::{Term, align_terms};
use crate::value::{Member, Value};
use crate::walk::{Operand, Walker};

/// Follows the template of a call that a stub or a context-free recording answered.
pub(crate) const SHARED_CALL_SUFFIX: &str = "#shared";
const SIGNATURE_FIELD: &str = " headers.authorization.(signature).(credential)";
const IDEMPOTENCY_HEADERS: &[&str] =
    &["idempotency-key", "x-idempotency-key", "paypal-request-id", "i-twilio-idempotency-token"];

/// The calls and the refused destinations of one execution.
#[derive(Clone, Copy)]
pub(crate) struct Calls<'a> {
    /// Production's calls.
    pub(crate) recordings: &'a [Capture],
    /// A side's effects, or `None` for production itself.
    pub(crate) effects: Option<&'a [Effect]>,
}

impl<'a> Calls<'a> {
    /// Iterates over each attempt, with the index of the recording that answered it.
    fn list_attempts(self) -> impl Iterator<Item = (&'a Request, Option<usize>)> + Clone {
        let recordings = if self.effects.is_none() { self.recordings } else { &[] };
        let recorded = recordings.iter().enumerate();
        let observed = self.effects.into_iter().flatten().filter_map(Effect::as_call);
        recorded.map(|(index, call)| (&call.exchange.request, Some(index))).chain(
            observed.filter_map(|ObservedCall { request, answer }| match *answer {
                CallAnswer::Recording(index) => Some((request, Some(index))),
                CallAnswer::Unanswered => Some((request, None)),
                CallAnswer::Shared | CallAnswer::StubbedWrite => None,
            }),
        )
    }

    /// Returns the calls with `answer`, which is a stub or a context-free recording.
    fn fold_shared(self, answer: CallAnswer) -> Vec<Call<'a>> {
        let observed = self.effects.into_iter().flatten().filter_map(Effect::as_call);
        let attempts = observed
            .filter(|call| call.answer == answer)
            .map(|call| (find_label(&call.request, &[]) + SHARED_CALL_SUFFIX, &call.request, None));
        fold_retries(attempts, answer == CallAnswer::StubbedWrite)
    }

    fn list_refusals(self) -> BTreeSet<&'a str> {
        self.effects.into_iter().flatten().filter_map(Effect::as_refusal).collect()
    }

    fn fold(self) -> Vec<Call<'a>> {
        let attempts = self.list_attempts().map(|(request, index)| {
            match index.and_then(|index| self.recordings.get(index)) {
                Some(Capture { route, exchange, .. }) => {
                    (format_label(&exchange.request, route), request, Some(exchange))
                }
                None => (find_label(request, self.recordings), request, None),
            }
        });
        fold_retries(attempts, false)
    }
}

/// A call together with its retries.
struct Call<'a> {
    /// `METHOD host/template`.
    label: String,
    request: &'a Request,
    tree: Value<'a>,
    /// The headers of each attempt, without the idempotency key.
    attempt_headers: Vec<Value<'a>>,
    /// The values of [`VERIFIED_SIGNATURE`] in all attempts.
    verified_signatures: Vec<&'a [u8]>,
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

pub(crate) fn build_tree(request: &Request) -> Value<'_> {
    build_tree_with_body(request, decode_message_body(&request.headers, &request.body))
}

fn build_tree_with_body<'a>(request: &'a Request, mut body: Value<'a>) -> Value<'a> {
    renumber_calls(&mut body);
    let mut members = vec![
        ("body".into(), body),
        ("path".into(), Value::String(request.path().into())),
        ("query".into(), Value::Object(parse_form(request.query().unwrap_or_default()))),
        ("headers".into(), build_headers(Channel::Calls, &request.headers)),
    ];
    members.extend(describe_byte_order_mark(&request.headers, &request.body));
    members.extend(describe_misplaced_declaration(&request.headers, &request.body));
    members.extend(describe_call_spelling(&request.headers, &request.body));
    Value::Object(members)
}

fn build_attempt_headers(request: &Request) -> Value<'_> {
    let mut headers = build_headers(Channel::Calls, &request.headers);
    if let Value::Object(members) = &mut headers {
        members.retain(|(name, _)| !IDEMPOTENCY_HEADERS.contains(&&**name));
    }
    headers
}

impl<'a> Call<'a> {
    /// Whether both calls are equal but for their idempotency keys.
    fn is_repeat_of(&self, other: &Self) -> bool {
        (&self.request.target, &self.request.body, &self.attempt_headers[0])
            == (&other.request.target, &other.request.body, &other.attempt_headers[0])
    }

    fn update_headers(&mut self, update: impl Fn(&mut Vec<Member<'a>>)) {
        let Value::Object(members) = &mut self.tree else { return };
        let headers = members.iter_mut().filter(|(name, _)| name == "headers");
        for headers in headers.map(|member| &mut member.1).chain(&mut self.attempt_headers) {
            if let Value::Object(fields) = headers {
                update(fields);
            }
        }
    }

    /// A recording does not show whether production's client ended its stream.
    fn remove_unended_stream_header(&mut self) {
        self.update_headers(|fields| fields.retain(|(name, _)| name != UNENDED_STREAM_HEADER));
    }

    /// Replaces each verified signature with the hash of its secret.
    fn replace_verified_signatures(&mut self) {
        for mark in std::mem::take(&mut self.verified_signatures) {
            let mark = String::from_utf8_lossy(mark);
            let Some((signature, hash)) = mark.split_once(' ') else { continue };
            self.update_headers(|fields| {
                for (_, value) in fields {
                    if let Value::String(text) = value
                        && text.contains(signature)
                    {
                        *text = text.replace(signature, &format!("(valid with key {hash})")).into();
                    }
                }
            });
        }
    }

    /// Returns the path, the query and the body. The headers may hold the sandbox's credentials.
    fn describe_content(&self) -> Option<Operand<'a>> {
        let Value::Object(members) = &self.tree else { return None };
        let content = members.iter().filter(|(name, _)| name != "headers").cloned();
        Some(Operand::Owned(Value::Object(content.collect())))
    }
}

/// Folds each retry into its call. An attempt has the recording that answered it, if any. It is a
/// retry if it repeats an earlier one with the same idempotency key, or, without a key, repeats one
/// that failed. The exception is an attempt that production did not make and that may execute an
/// uncertain call a second time. An attempt without a recording has failed, unless `is_stubbed`.
fn fold_retries<'a>(
    attempts: impl Iterator<Item = (String, &'a Request, Option<&'a Exchange>)>,
    is_stubbed: bool,
) -> Vec<Call<'a>> {
    let mut calls = Vec::<Call>::new();
    let mut last_indexes = HashMap::new();
    for (label, request, recording) in attempts {
        let key = get_idempotency_key(request);
        let has_failed = recording.map_or(!is_stubbed, is_retryable);
        let is_uncertain = recording.is_some_and(|recording| is_uncertain(&recording.outcome));
        let may_repeat = recording.is_some()
            || is_safe_method(&request.method)
            || matches!(&*request.method, "PUT" | "DELETE");
        let identity = (&request.method, &request.authority, &request.target, &request.body, key);
        let original = last_indexes.get(&identity).map(|&index: &usize| &mut calls[index]);
        let original = original.filter(|call| {
            key.is_some() || (call.has_failed && (may_repeat || !call.is_uncertain))
        });
        let signatures =
            request.headers.iter().filter(|it| it.0 == VERIFIED_SIGNATURE).map(|it| it.1);
        match original {
            Some(call) => {
                call.attempt_headers.push(build_attempt_headers(request));
                call.verified_signatures.extend(signatures);
                call.has_failed &= has_failed;
                call.is_uncertain |= is_uncertain;
            }
            None => {
                let (tree, attempt_headers) =
                    (build_tree(request), vec![build_attempt_headers(request)]);
                last_indexes.insert(identity, calls.len());
                calls.push(Call {
                    label,
                    request,
                    tree,
                    attempt_headers,
                    verified_signatures: Vec::from_iter(signatures),
                    has_failed,
                    is_uncertain,
                });
            }
        }
    }
    calls
}

/// Gives one label to the shared calls whose own label the other side lacks, if they differ only in path
/// segments. Their route's template is unknown here, so any segment may be a parameter.
fn merge_shared_labels(sides: &mut [Vec<Call>; 2]) {
    let [left, right] = sides
        .each_ref()
        .map(|calls| BTreeSet::from_iter(calls.iter().map(|call| call.label.clone())));
    let mut groups = HashMap::<_, Vec<&mut Call>>::new();
    for call in sides.iter_mut().flatten() {
        if left.contains(&call.label) != right.contains(&call.label) {
            let request = call.request;
            let key = (&request.method, &request.authority, request.path().split('/').count());
            groups.entry(key).or_default().push(call);
        }
    }
    for calls in groups.into_values() {
        let mut template = Vec::from_iter(calls[0].request.path().split('/'));
        for call in &calls {
            for (known, segment) in template.iter_mut().zip(call.request.path().split('/')) {
                if *known != segment || is_data_segment(segment) {
                    *known = "{}";
                }
            }
        }
        let label = format_label(calls[0].request, &template.join("/")) + SHARED_CALL_SUFFIX;
        calls.into_iter().for_each(|call| call.label.clone_from(&label));
    }
}

fn is_data_segment(segment: &str) -> bool {
    segment.len() > 3 && segment.contains(|character: char| character.is_ascii_digit())
}

pub(crate) fn format_label(request: &Request, template: &str) -> String {
    [&request.method, " ", &request.authority, template].concat()
}

/// Returns the label of the recording with the same route as `request`, or else a label without the
/// path segments that may be identifiers.
fn find_label(request: &Request, recordings: &[Capture]) -> String {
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
        .find(|recording| has_same_route(recording))
        .map(|recording| format_label(&recording.exchange.request, &recording.route))
        .unwrap_or_else(|| {
            let template: Vec<_> = segments()
                .map(|segment| if is_data_segment(segment) { "{}" } else { segment })
                .collect();
            format_label(request, &template.join("/"))
        })
}

impl Pair<'_> {
    /// Compares the calls and the refused destinations of two executions.
    pub(crate) fn compare_calls(&mut self, reference: Calls, actual: Calls) {
        let fold_shared = |answer| {
            let mut sides = [reference, actual].map(|calls| calls.fold_shared(answer));
            merge_shared_labels(&mut sides);
            sides
        };
        // Production has no such calls.
        let [[mut expected_shared, mut actual_shared], [mut expected_stubbed, mut actual_stubbed]] =
            match reference.effects {
                Some(_) => [CallAnswer::Shared, CallAnswer::StubbedWrite].map(fold_shared),
                None => Default::default(),
            };
        let has_shared_calls = !expected_shared.is_empty()
            || !expected_stubbed.is_empty()
            || !actual_stubbed.is_empty();
        if !has_shared_calls && self.are_calls_equal(reference, actual) {
            return;
        }
        let [mut expected_calls, mut actual_calls] = [reference, actual].map(Calls::fold);
        if reference.effects.is_none() {
            actual_calls.iter_mut().for_each(Call::remove_unended_stream_header);
        }
        if matches!(self.relation, Relation::Sides) {
            replace_verified_signatures(&mut expected_calls, &mut actual_calls);
            replace_verified_signatures(&mut expected_stubbed, &mut actual_stubbed);
            replace_verified_signatures(&mut expected_shared, &mut actual_shared);
        }
        let [expected_refusals, actual_refusals] = [reference, actual].map(Calls::list_refusals);
        // A signature can cover the time.
        let compares_signatures = matches!(self.time_tolerance, TimeTolerance::Nowhere);
        let checks = CallChecks { compares_counts: true, compares_signatures };
        self.walk(Channel::Calls, |walker| {
            walk_calls(walker, &expected_calls, &actual_calls, checks);
            walk_calls(walker, &expected_stubbed, &actual_stubbed, checks);
            // A cache in the process decides which requests make these, so only pairs are compared.
            let checks = CallChecks { compares_counts: false, ..checks };
            walk_calls(walker, &expected_shared, &actual_shared, checks);
            for &destination in actual_refusals.difference(&expected_refusals) {
                let add = |walker: &mut Walker| {
                    walker.add(DifferenceKind::Refused, None, describe("refused"));
                };
                walker.descend(&[destination], add);
            }
        });
    }

    /// Whether both made the same attempts, in order and modulo their known identifiers.
    fn are_calls_equal(&self, reference: Calls, actual: Calls) -> bool {
        let (expected, attempts) = (reference.list_attempts(), actual.list_attempts());
        actual.list_refusals().is_empty()
            && expected.clone().count() == attempts.clone().count()
            && expected.zip(attempts).all(|((left, left_index), (right, right_index))| {
                left_index.is_some()
                    && left_index == right_index
                    && self.is_equal_modulo_identifiers(
                        left.target.as_bytes(),
                        right.target.as_bytes(),
                    )
                    && self.is_equal_modulo_identifiers(&left.body, &right.body)
                    && are_headers_equal(self, &left.headers, &right.headers)
            })
    }
}

/// Where the control's signature is verified, the candidate's must be valid for its own bytes, and need not be equal.
fn replace_verified_signatures<'a>(control: &mut [Call<'a>], candidate: &mut [Call<'a>]) {
    if control.iter().any(|call| !call.verified_signatures.is_empty()) {
        control.iter_mut().chain(candidate).for_each(Call::replace_verified_signatures);
    }
}

fn describe<'v>(text: impl Into<Cow<'v, str>>) -> Option<Operand<'v>> {
    Some(Operand::Owned(Value::String(text.into())))
}

fn describe_count<'v>(call_count: usize) -> Option<Operand<'v>> {
    describe(format!("{call_count} {}", if call_count == 1 { "call" } else { "calls" }))
}

#[derive(Clone, Copy)]
struct CallChecks {
    compares_counts: bool,
    compares_signatures: bool,
}

fn walk_calls<'v>(
    walker: &mut Walker<'_, 'v>,
    expected: &'v [Call<'v>],
    actual: &'v [Call<'v>],
    CallChecks { compares_counts, compares_signatures }: CallChecks,
) {
    let mut labels: Vec<&str> = expected.iter().chain(actual).map(|call| &*call.label).collect();
    labels.sort_unstable();
    labels.dedup();
    for label in labels {
        let [left, right] = [expected, actual]
            .map(|calls| calls.iter().filter(|call| call.label == label).collect::<Vec<_>>());
        let pairing = walker
            .pair_trees(left.iter().map(|call| &call.tree), right.iter().map(|call| &call.tree));
        walker.descend(&[label], |walker| {
            if compares_counts {
                let count_successes =
                    |calls: &[&Call]| calls.iter().filter(|call| !call.has_failed).count();
                let add_counts = |walker: &mut Walker, kind| {
                    walker.add(kind, describe_count(left.len()), describe_count(right.len()));
                };
                if left.is_empty() {
                    add_counts(walker, DifferenceKind::Extra);
                } else if left.len() > right.len() {
                    add_counts(walker, DifferenceKind::Missing);
                } else if left.len() < right.len() {
                    let surplus_calls = pairing.extra.iter().map(|&index| right[index]);
                    let (repeats, others): (Vec<_>, Vec<_>) = surplus_calls.partition(|call| {
                        pairing.pairs.iter().any(|&(_, index)| call.is_repeat_of(right[index]))
                    });
                    if !repeats.is_empty() {
                        add_counts(walker, DifferenceKind::Repeated);
                    }
                    if let Some(call) = others.first() {
                        walker.add(DifferenceKind::Extra, None, call.describe_content());
                    }
                } else if count_successes(&right) < count_successes(&left) {
                    let (reference, actual) =
                        (describe("succeeded"), describe("failed and not retried"));
                    walker.add(DifferenceKind::Missing, reference, actual);
                }
            }
            for &(left_index, right_index) in &pairing.pairs {
                let trees = (&left[left_index].tree, &right[right_index].tree);
                walker.descend(&[" "], |walker| walker.compare(trees.0, trees.1));
                walk_retries(walker, left[left_index], right[right_index]);
                if compares_signatures {
                    walk_signatures(walker, [left[left_index].request, right[right_index].request]);
                }
            }
        });
    }
}

fn walk_signatures(walker: &mut Walker, calls: [&Request; 2]) {
    if let Some(hashes) = hash_signatures(calls).filter(|[left, right]| left != right) {
        let [expected, actual] = hashes.map(|hash| describe(format!("{hash:016x}")));
        let add = |walker: &mut Walker| walker.add(DifferenceKind::Changed, expected, actual);
        walker.descend(&[SIGNATURE_FIELD], add);
    }
}

/// Compares the headers of each retry of `actual` with those of the same attempt of `expected`, or of
/// its last one. The rest of a retry equals the first attempt.
fn walk_retries<'v>(walker: &mut Walker<'_, 'v>, expected: &'v Call<'v>, actual: &'v Call<'v>) {
    let (left, right) = (&expected.attempt_headers, &actual.attempt_headers);
    let mut previous_headers = (&left[0], &right[0]);
    for index in 1..right.len() {
        let headers = (&left[index.min(left.len() - 1)], &right[index]);
        if std::mem::replace(&mut previous_headers, headers) != headers {
            walker.descend(&[" headers"], |walker| walker.compare(headers.0, headers.1));
        }
    }
}

/// Calls `visit` with the name and text of each term in which two calls differ.
pub(crate) fn list_changed_terms(
    recorded: &Request,
    shadow: &Request,
    mut visit: impl FnMut(FieldName, &Term),
) {
    let settings = Settings::without_masking(&Default::default());
    let scope = Scope::new(&settings, "", Default::default());
    let bodies = elide_json_bodies([recorded, shadow].map(|call| (&call.headers, &*call.body)));
    let build_elided_trees = || {
        let [left, right] = [0, 1].map(|index| decode(Format::Json, &bodies.as_ref()?[index]).ok());
        Some((build_tree_with_body(recorded, left?), build_tree_with_body(shadow, right?)))
    };
    let trees = build_elided_trees().unwrap_or_else(|| (build_tree(recorded), build_tree(shadow)));
    let mut walker = Walker::new(&scope, &|_| Vec::new());
    walker.compare(&trees.0, &trees.1);
    for delta in walker.finish().iter().filter(|delta| !is_side_only_field(&delta.field)) {
        let Some((reference, actual)) = delta.as_texts() else { continue };
        let is_token = |term: &Term| looks_random(term.actual);
        for term in align_terms(reference, actual, is_token, &mut |_| false).unwrap_or_default() {
            let is_whole = term.range.len() == reference.len();
            visit(FieldName::from_term(&delta.field, term.previous_word, is_whole), &term);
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
