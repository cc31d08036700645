//! The response channel: `status`, `headers.NAME`, `cookies.NAME`, `body` and `trailers.NAME`.

use std::borrow::Cow;

use shadowtee_capture::{Failure, Outcome, Response};
use shadowtee_verdict::{Channel, DifferenceKind, Disposition, Side, Suspect};

use super::message::{are_headers_identical, build_cookies, build_headers};
use super::walk_side;
use crate::body::decode_message_body;
use crate::findings::{Findings, Judgement};
use crate::identifier::SessionState;
use crate::input::Production;
use crate::judge::{Control, Judge};
use crate::value::Value;
use crate::walk::{Delta, Operand};

/// Compares the outcomes with production's `expected` response. Returns whether the control has a
/// difference from production that the candidate lacks.
pub(crate) fn compare_responses(
    findings: &Findings,
    session: &mut SessionState,
    production: &Production,
    expected: &Response,
    candidate: &Outcome,
    control: Option<&Outcome>,
) -> bool {
    // After a different status, the rest of a response is about something else.
    let [candidate_response, control_response] = [Some(candidate), control]
        .map(|outcome| outcome?.response().filter(|response| response.status == expected.status));
    if candidate_response.is_none() {
        report_status(findings, expected, candidate, control);
    }
    let has_other_status = control.is_some_and(|control| {
        control_response.is_none() && describe_status(control) != describe_status(candidate)
    });

    let responses = || candidate_response.iter().chain(&control_response);
    let parts = Parts {
        has_head: responses().any(|response| {
            !are_headers_identical(&response.headers, &expected.headers)
                || response.trailers != expected.trailers
        }),
        has_body: responses().any(|response| response.body != expected.body),
    };
    if !parts.has_head && !parts.has_body {
        return has_other_status;
    }
    let reference = parts.build(expected);
    let candidate_tree = candidate_response.map(|response| parts.build(response));
    let is_same = |left: &Response, right: &Response| left.body == right.body && !parts.has_head;
    let control_tree = match candidate_response.zip(control_response) {
        Some((left, right)) if is_same(left, right) => candidate_tree.as_ref().map(Cow::Borrowed),
        _ => control_response.map(|response| Cow::Owned(parts.build(response))),
    };
    let [candidate_deltas, control_deltas] =
        [(Side::Candidate, candidate_tree.as_ref()), (Side::Control, control_tree.as_deref())].map(
            |(side, tree)| {
                tree.map(|tree| {
                    walk_side(findings, session, side, |walker| walker.compare(&reference, tree))
                })
            },
        );
    let control = match (&control_deltas, control) {
        (Some(deltas), _) => Control::Deltas(deltas),
        (None, Some(_)) => Control::Unusable,
        (None, None) => Control::Absent,
    };
    let judge =
        Judge { findings, production: Some(production), channel: Channel::Response, control };
    judge.judge(session, candidate_deltas.as_deref().unwrap_or_default()) || has_other_status
}

/// The parts of the responses that are not identical on all sides. No other part is decoded.
#[derive(Clone, Copy)]
struct Parts {
    has_head: bool,
    has_body: bool,
}

impl Parts {
    fn build(self, response: &Response) -> Value<'_> {
        let mut members = Vec::with_capacity(4);
        if self.has_body {
            members.push(("body".into(), decode_message_body(&response.headers, &response.body)));
        }
        if self.has_head {
            members.push(("headers".into(), build_headers(&response.headers)));
            members.push(("cookies".into(), build_cookies(&response.headers)));
            members.push(("trailers".into(), build_headers(&response.trailers)));
        }
        Value::Object(members)
    }
}

fn describe_status(outcome: &Outcome) -> Result<u16, &'static str> {
    match outcome {
        Outcome::Response(response) => Ok(response.status),
        Outcome::Failure(Failure::ConnectFailed) => Err("connection failed"),
        Outcome::Failure(Failure::Reset) => Err("connection reset"),
        Outcome::Failure(Failure::Timeout) => Err("timeout"),
    }
}

fn build_status(status: Result<u16, &'static str>) -> Value<'static> {
    status.map_or_else(
        |failure| Value::String(failure.into()),
        |code| Value::Number(code.to_string().into()),
    )
}

fn report_status(
    findings: &Findings,
    expected: &Response,
    candidate: &Outcome,
    control: Option<&Outcome>,
) {
    let control_status = control.map(describe_status);
    let disposition = match control_status {
        Some(Ok(400 | 422)) if control_status != Some(Ok(expected.status)) => {
            Disposition::Unattributed(Suspect::Masking)
        }
        Some(status) if status != Ok(expected.status) => Disposition::Unattributed(Suspect::State),
        _ => Disposition::Regression,
    };
    let delta = Delta {
        position: Vec::new(),
        field: "status".into(),
        kind: if candidate.response().is_some() {
            DifferenceKind::Changed
        } else {
            DifferenceKind::Failed
        },
        reference: Some(Operand::Owned(build_status(Ok(expected.status)))),
        actual: Some(Operand::Owned(build_status(describe_status(candidate)))),
    };
    let control = control_status.map(build_status);
    let (production, control) = (delta.reference.as_deref(), control.as_ref());
    findings.add(
        Channel::Response,
        Judgement { delta: &delta, disposition, production, control, terms: None },
    );
}
