//! The response channel: `status`, `headers.NAME`, `cookies.NAME`, `body` and `trailers.NAME`.

use shadowtee_capture::{Failure, Outcome, Response};
use shadowtee_verdict::{Channel, DifferenceKind, Disposition, Side, Suspect};

use super::message::{are_headers_equal, build_cookies, build_headers};
use super::walk_side;
use crate::body::{Format, decode, decode_message_body, elide_json_bodies};
use crate::findings::{Findings, Judgement};
use crate::identifier::SessionState;
use crate::input::Production;
use crate::judge::{Control, Judge, remove_masked_literals};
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

    let sides = [(Side::Candidate, candidate_response), (Side::Control, control_response)];
    let differs = |is_equal: &dyn Fn(Side, &Response) -> bool| {
        sides.iter().any(|&(side, response)| response.is_some_and(|own| !is_equal(side, own)))
    };
    let has_other_head = differs(&|side, response| {
        are_headers_equal(session, side, &expected.headers, &response.headers)
            && are_headers_equal(session, side, &expected.trailers, &response.trailers)
    });
    let has_other_body = differs(&|side, response| {
        session.is_equal_modulo_identifiers(side, &expected.body, &response.body)
    });
    if !has_other_head && !has_other_body {
        return has_other_status;
    }
    // Only the parts that are not identical on all sides are decoded.
    let mut responses = vec![expected];
    let tree_indexes = sides.map(|(_, response)| {
        let is_identical = |other: &&Response| {
            !has_other_head && response.is_some_and(|response| other.body == response.body)
        };
        responses.iter().position(is_identical).or_else(|| {
            responses.push(response?);
            Some(responses.len() - 1)
        })
    });
    // Elision assumes that elements correspond by index.
    let can_elide = has_other_body && !findings.rules.has_unordered_array(findings.route);
    let messages = responses.iter().map(|response| (&response.headers, &*response.body));
    let elided_bodies = can_elide.then(|| elide_json_bodies(messages)).flatten();
    let mut bodies = match has_other_body {
        true => decode_bodies(&responses, elided_bodies.as_deref()).into_iter(),
        false => Default::default(),
    };
    let trees: Vec<_> = responses
        .iter()
        .map(|response| build_tree(bodies.next(), has_other_head.then_some(response)))
        .collect();
    let [mut candidate_deltas, mut control_deltas] = [0, 1].map(|side_index| {
        Some(match tree_indexes[side_index]? {
            0 => Vec::new(),
            index => walk_side(findings, session, sides[side_index].0, |walker| {
                walker.compare(&trees[0], &trees[index]);
            }),
        })
    });
    if let Some(deltas) = &mut candidate_deltas {
        remove_masked_literals(findings, production, deltas, control_deltas.as_mut());
    }
    let control = match (&control_deltas, control) {
        (Some(deltas), _) => Control::Deltas(deltas),
        (None, Some(_)) => Control::Unusable,
        (None, None) => Control::Absent,
    };
    let judge =
        Judge { findings, production: Some(production), channel: Channel::Response, control };
    judge.judge(session, candidate_deltas.as_deref().unwrap_or_default()) || has_other_status
}

fn decode_bodies<'a>(
    responses: &[&'a Response],
    elided_bodies: Option<&'a [Vec<u8>]>,
) -> Vec<Value<'a>> {
    let decode_elided =
        |bodies: &'a [Vec<u8>]| bodies.iter().map(|body| decode(Format::Json, body).ok()).collect();
    elided_bodies.and_then(decode_elided).unwrap_or_else(|| {
        responses
            .iter()
            .map(|response| decode_message_body(&response.headers, &response.body))
            .collect()
    })
}

fn build_tree<'a>(body: Option<Value<'a>>, head: Option<&'a Response>) -> Value<'a> {
    let mut members = Vec::from_iter(body.map(|body| ("body".into(), body)));
    if let Some(response) = head {
        members.push(("headers".into(), build_headers(&response.headers)));
        members.push(("cookies".into(), build_cookies(&response.headers)));
        members.push(("trailers".into(), build_headers(&response.trailers)));
    }
    Value::Object(members)
}

fn describe_status(outcome: &Outcome) -> Result<u16, &'static str> {
    match outcome {
        Outcome::Response(response) => Ok(response.status),
        Outcome::Failure(Failure::ConnectFailed) => Err("connection failed"),
        Outcome::Failure(Failure::Reset) => Err("connection reset"),
        Outcome::Failure(Failure::Timeout) => Err("timeout"),
        Outcome::Partial(_) => Err("incomplete response"),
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
