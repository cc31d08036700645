//! Formats for a single request.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde::Serialize;
use shadowtee_capture::{CaptureId, Request, SessionId, Timestamp};
use shadowtee_verdict::{
    CallView, Comparison, Difference, Disposition, InconclusiveReason, MessageView, SideView,
    Verdict, VerdictKind,
};

use crate::text::Lines;

/// One line of the JSON Lines format.
#[derive(Serialize)]
pub struct VerdictLine<'a> {
    capture_id: CaptureId,
    session: SessionId,
    #[serde(serialize_with = "Timestamp::serialize_as_text")]
    time: Timestamp,
    route: &'a str,
    target: Option<&'a str>,
    headers: BTreeMap<&'a str, Cow<'a, str>>,
    verdict: &'a str,
    reason: Option<InconclusiveReason>,
    differences: &'a [Difference],
}

impl<'a> VerdictLine<'a> {
    /// `request` is the masked request, unless retention has purged it. The headers that the policy
    /// keeps have their real values, so they join with production's logs.
    pub fn new(verdict: &'a Verdict, request: Option<&'a Request>) -> Self {
        let mut headers = BTreeMap::<_, Cow<str>>::new();
        for (name, value) in request.into_iter().flat_map(|request| request.headers.iter()) {
            let value = String::from_utf8_lossy(value);
            headers
                .entry(name)
                .and_modify(|values| values.to_mut().extend([", ", &value]))
                .or_insert(value);
        }
        let reason =
            if let VerdictKind::Inconclusive(reason) = verdict.kind { Some(reason) } else { None };
        Self {
            capture_id: verdict.capture_id,
            session: verdict.session,
            time: verdict.timestamp,
            route: &verdict.route,
            target: request.map(|request| &*request.target),
            headers,
            verdict: verdict.kind.as_str(),
            reason,
            differences: &verdict.differences,
        }
    }
}

/// Returns each difference with its values, for a terminal.
pub fn render_differences(differences: &[Difference]) -> String {
    let mut lines = Lines::default();
    for difference in differences {
        let note = match (&difference.disposition, &difference.cause) {
            (Disposition::Regression, None) => String::new(),
            (Disposition::Regression, Some(cause)) => format!(" (follows from {cause})"),
            (Disposition::Accepted(reason), _) => format!(" (accepted: {reason})"),
            (Disposition::Unattributed(_), _) => " (not blamed on the candidate)".into(),
        };
        lines.add(
            0,
            &format!("{}: {} {}{note}", difference.channel, difference.field, difference.kind),
        );
        let control =
            Some(&difference.control).filter(|&control| *control != difference.production);
        let values = [
            ("production", difference.channel.is_captured().then_some(&difference.production)),
            ("control", control),
            ("candidate", Some(&difference.candidate)),
        ];
        for (side, value) in values {
            if let Some(value) = value {
                lines.add(2, &format!("{side:10}  {}", value.as_deref().unwrap_or("(absent)")));
            }
        }
    }
    lines.0
}

/// Returns a request's verdict, its differences, and what each side did, for a terminal.
pub fn render_comparison(comparison: &Comparison) -> String {
    let verdict = &comparison.verdict;
    let mut lines = Lines::default();
    let reason = match verdict.kind {
        VerdictKind::Inconclusive(reason) => format!(" ({reason})"),
        _ => String::new(),
    };
    lines.add(
        0,
        &format!(
            "{} {} {}: {}{reason}",
            verdict.timestamp,
            verdict.capture_id,
            verdict.route,
            verdict.kind.as_str()
        ),
    );
    render_differences(&verdict.differences).lines().for_each(|line| lines.add(2, line));
    if let Some(evidence) = &comparison.evidence {
        lines.add(2, "request");
        format_message(&evidence.request).lines().for_each(|line| lines.add(4, line));
        let sides = [
            ("production", Some(&evidence.production)),
            ("control", evidence.control.as_ref()),
            ("candidate", Some(&evidence.candidate)),
        ];
        for (name, side) in sides.into_iter().filter_map(|(name, side)| Some((name, side?))) {
            lines.add(2, name);
            format_channels(side)
                .iter()
                .flat_map(|text| text.lines())
                .for_each(|line| lines.add(4, line));
        }
    }
    lines.0
}

pub(crate) fn format_message(message: &MessageView) -> String {
    let headers = message.headers.iter().map(|(name, value)| format!("{name}: {value}\n"));
    format!("{}\n{}{}", message.start_line, headers.collect::<String>(), message.body)
}

/// Returns the response, the calls, the rows and the store writes.
pub(crate) fn format_channels(side: &SideView) -> [String; 4] {
    let (mut calls, mut writes) = (String::new(), String::new());
    for CallView { start_line, body } in &side.calls {
        match start_line.strip_prefix(CallView::WRITE_PREFIX) {
            Some(write) => writes.push_str(&format!("{write} {body}\n")),
            None => calls.push_str(&format!("{start_line} {body}\n")),
        }
    }
    [format_message(&side.response), calls, side.rows.join("\n"), writes]
}
