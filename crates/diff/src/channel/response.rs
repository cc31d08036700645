//! The response channel: `status`, `headers.NAME`, `cookies.NAME`, `body` and `trailers.NAME`.

use shadowtee_capture::{Failure, Outcome, Response};
use shadowtee_config::RuleAction;
use shadowtee_grpc::get_status_name;
use shadowtee_verdict::{Channel, DifferenceKind};

use super::message::{are_headers_equal, build_cookies, build_headers};
use crate::body::{
    Format, decode, decode_message_body, describe_byte_order_mark, describe_misplaced_declaration,
    elide_json_bodies, get_message_format,
};
use crate::deviation::{Deviation, ValueSummary};
use crate::pair::{Pair, Relation};
use crate::value::Value;

impl Pair<'_> {
    pub(crate) fn compare_responses(&mut self, reference: &Outcome, actual: &Outcome) {
        let get_status = |response: &Response| (response.status, get_status_name(response));
        let responses = reference.response().zip(actual.response());
        if responses.is_none_or(|(left, right)| get_status(left) != get_status(right)) {
            self.compare_statuses(reference, actual);
        }
        // An accepted or ignored status must not hide the rest of the response.
        let Some((left, right)) = responses else { return };
        if self.scope.route.starts_with("HEAD ") {
            self.compare_declared_lengths([left, right]);
        }
        let has_other_head = !are_headers_equal(self, &left.headers, &right.headers)
            || !are_headers_equal(self, &left.trailers, &right.trailers);
        // `Content-Type` has the boundary of a multipart body.
        let has_other_body = !self.is_equal_modulo_identifiers(&left.body, &right.body)
            || (has_other_head
                && left.headers.get("content-type") != right.headers.get("content-type"));
        // Production's body is unknown, so only the control's is a reference for the candidate.
        let is_redacted = has_other_body
            && matches!(self.relation, Relation::Production(..))
            && str::from_utf8(&left.body).is_ok_and(|text| self.scope.masker().is_redacted(text));
        if is_redacted {
            self.add_generated_field(Channel::Response, "body");
        }
        let has_other_body = has_other_body && !is_redacted;
        if !has_other_head && !has_other_body {
            return;
        }
        // Only the parts that differ are decoded. Elision assumes that elements correspond by index.
        let responses = [left, right];
        let can_elide =
            has_other_body && !self.scope.has_unordered_array() && self.moved_keys.is_empty();
        let messages = responses.iter().map(|response| (&response.headers, &*response.body));
        let elided_bodies = can_elide.then(|| elide_json_bodies(messages)).flatten();
        let mut bodies = match has_other_body {
            true => decode_bodies(&responses, elided_bodies.as_deref()).into_iter(),
            false => Default::default(),
        };
        let trees = responses.map(|response| build_tree(bodies.next(), response, has_other_head));
        // The entity tag of a 304 is that of a body which it omits.
        self.has_equal_body = left.body == right.body && right.status != 304;
        self.has_html_body = get_message_format(&right.headers, &right.body) == Format::Html;
        self.walk(Channel::Response, |walker| walker.compare(&trees[0], &trees[1]));
    }

    /// In the response to `HEAD`, `Content-Length` is the resource's size, and no part of the framing.
    fn compare_declared_lengths(&mut self, responses: [&Response; 2]) {
        let lengths = responses.map(|response| response.headers.get("content-length"));
        if let [Some(left), Some(right)] = lengths.map(|length| length.map(Value::from_bytes)) {
            self.walk(Channel::Response, |walker| {
                walker.descend(&["headers.content-length"], |walker| walker.compare(&left, &right));
            });
        }
    }

    /// A status is never masked or generated.
    fn compare_statuses(&mut self, reference: &Outcome, actual: &Outcome) {
        let [expected_status, status] = [reference, actual].map(build_status);
        if expected_status != status && self.scope.use_rule(RuleAction::Ignore, "status").is_none()
        {
            self.findings.deviations.push(Deviation {
                channel: Channel::Response,
                field: "status".into(),
                kind: actual.response().map_or(DifferenceKind::Failed, |_| DifferenceKind::Changed),
                reference: Some(ValueSummary::new(&expected_status)),
                actual: Some(ValueSummary::new(&status)),
                terms: Vec::new(),
            });
        }
    }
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

fn build_tree<'a>(body: Option<Value<'a>>, response: &'a Response, has_head: bool) -> Value<'a> {
    let mut members = Vec::from_iter(body.map(|body| ("body".into(), body)));
    members.extend(describe_byte_order_mark(&response.headers, &response.body));
    members.extend(describe_misplaced_declaration(&response.headers, &response.body));
    if has_head {
        members.push(("headers".into(), build_headers(Channel::Response, &response.headers)));
        members.push(("cookies".into(), build_cookies(&response.headers)));
        let mut trailers = build_headers(Channel::Response, &response.trailers);
        if let (Value::Object(fields), Some(_)) = (&mut trailers, get_status_name(response)) {
            // It is compared as `status`.
            fields.retain(|(name, _)| name != "grpc-status");
        }
        members.push(("trailers".into(), trailers));
    }
    Value::Object(members)
}

fn build_status(outcome: &Outcome) -> Value<'static> {
    let description = match outcome {
        Outcome::Response(response) => match get_status_name(response) {
            Some(name) => name,
            None => return Value::Number(response.status.to_string().into()),
        },
        Outcome::Failure(Failure::ConnectFailed) => "connection failed",
        Outcome::Failure(Failure::Reset) => "connection reset",
        Outcome::Failure(Failure::Timeout) => "timeout",
        Outcome::Partial(_) => "incomplete response",
    };
    Value::String(description.into())
}
