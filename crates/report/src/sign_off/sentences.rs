//! Says what a difference is, for a reader who does not know channels and kinds.

use maud::{Markup, html};
use shadowtee_verdict::{Channel, DifferenceKind, Location, OVERFLOW_KEY};

use crate::{Group, Report, format_count};

/// Returns a sentence such as "v2 repeated the call `POST pay.test/charges` in 100 of 885 requests to
/// `POST /checkout`."
pub fn explain_group(report: &Report, group: &Group) -> Markup {
    let route = report.routes.iter().find(|route| route.route == group.location.route);
    let total = route.map_or(0, |route| route.verdicts.total()).max(group.count);
    html! {
        (report.run.candidate.name) " " (describe_action(group)) " in "
        strong { (format_count(group.count)) " of " (format_count(total)) }
        @if total == 1 { " request to " } @else { " requests to " } code { (group.location.route) } "."
    }
}

/// Returns what the candidate did, as a predicate in the past tense.
fn describe_action(group: &Group) -> Markup {
    use Channel::*;
    use DifferenceKind::*;
    let (Location { channel, field, .. }, kind) = (&group.location, group.kind);
    if let Some((reference, status)) =
        group.status_change.as_ref().and_then(|it| it.split_once(" to "))
    {
        return html! { "answered with status " (status) " instead of " (reference) };
    }
    let words = Vec::from_iter(field.splitn(if *channel == Writes { 4 } else { 3 }, ' '));
    let describe_whole = |noun, name: &str| {
        let verb = match kind {
            Missing => "omitted the",
            Extra => "made an additional",
            Repeated => "repeated the",
            Reordered => "changed the order of the",
            _ => "changed the",
        };
        html! { (verb) " " (noun) " " code { (name) } }
    };
    match (channel, kind, &words[..]) {
        _ if field == OVERFLOW_KEY => html! { "differed in more fields than this report can list" },
        (_, Refused, _) => {
            html! { "tried to contact the undeclared destination " code { (field) } }
        }
        (Response, Failed, _) => html! { "crashed, closed the connection or timed out" },
        (Response, ..) => describe_value(kind, field, html! { "its response" }),
        (Calls, _, [method, target, name]) => {
            describe_value(kind, name, html! { "the call " code { (method) " " (target) } })
        }
        (Calls, ..) => describe_whole("call", field),
        (Rows, _, [table, operation @ ("insert" | "update" | "delete")]) => {
            html! { (describe_whole("database", operation)) " on the table " code { (table) } }
        }
        (Rows, ..) => describe_value(kind, field, html! { "the database" }),
        (Writes, _, [source, operation, target, name]) => {
            let write = html! { "the write " code { (source) " " (operation) " " (target) } };
            describe_value(kind, name, write)
        }
        (Writes, ..) => describe_whole("write", field),
    }
}

fn describe_value(kind: DifferenceKind, field: &str, container: Markup) -> Markup {
    let (verb, preposition) = match kind {
        DifferenceKind::Missing => ("omitted", "from"),
        DifferenceKind::Extra => ("added", "to"),
        DifferenceKind::TypeChanged => ("had another type of value for", "in"),
        DifferenceKind::Reordered => ("changed the order of", "in"),
        DifferenceKind::Reused => ("reused a value that should be new each time for", "in"),
        _ => ("had a different", "in"),
    };
    let name = field.strip_prefix("body.").unwrap_or(field);
    html! { (verb) " " code { (name) } " " (preposition) " " (container) }
}
