//! What the first page says was tested, and what was not.

use maud::{Markup, html};
use shadowtee_capture::DropReason;

use super::summary::{MAX_NAME_COUNT, render_names};
use crate::format::{format_quantity, format_time};
use crate::{Report, format_count, format_ratio};

/// The shares are those of the compared requests, as in every other format.
pub(super) fn render_scope(report: &Report) -> Markup {
    let (run, copied_count, verdicts) = (&report.run, report.ledger.copied, report.verdicts);
    let end = run.end.as_deref().unwrap_or(&report.created_at);
    let rows = [
        ("match", "Same result", verdicts.matches),
        ("mismatch", "Different result", verdicts.mismatches),
        ("inconclusive", "No clear result", verdicts.inconclusive),
    ];
    let select_verb = |count| if count == 1 { " was" } else { " were" };
    html! {
        p.scope {
            (format_quantity(copied_count, "request")) " that production served from " (format_time(&run.start))
            " to " (format_time(end)) (select_verb(copied_count)) " copied, with personal data masked. "
            @if verdicts.total() == 0 {
                "None of them was compared."
            } @else {
                (format_count(verdicts.total())) " of them" (select_verb(verdicts.total()))
                " sent again to the new version, " strong { (run.candidate.name) }
                @if let Some(control) = &run.control { ", and to the current one, " strong { (control.name) } }
                ", in isolation. The responses, the calls to other services and any database writes were compared."
            }
        }
        @if verdicts.total() > 0 {
            div.tiles {
                @for (class, name, count) in rows {
                    div.tile.(class) {
                        strong { (format_count(count)) } (name) br;
                        (format_ratio(count as f64 / verdicts.total() as f64)) " of those compared"
                    }
                }
            }
        }
    }
}

/// Says why copied requests have no verdict, with the most frequent reasons.
fn explain_uncompared(report: &Report) -> Option<Markup> {
    const MAX_REASON_COUNT: usize = 3;
    let ledger = &report.ledger;
    let drops = ledger.dropped.iter().map(|(reason, count)| (count, describe_drop(reason)));
    let unsettled = [(ledger.pending, "not replayed"), (ledger.in_flight, "not saved yet")];
    let unsettled = unsettled.map(|(count, reason)| (count, reason.into()));
    let mut reasons = Vec::from_iter(drops.chain(unsettled).filter(|&(count, _)| count > 0));
    reasons.sort_by_key(|&(count, _)| std::cmp::Reverse(count));
    let total = reasons.iter().map(|(count, _)| count).sum::<u64>();
    if reasons.len() > MAX_REASON_COUNT + 1 {
        let other_count = reasons.drain(MAX_REASON_COUNT..).map(|(count, _)| count).sum();
        reasons.push((other_count, "for other reasons".into()));
    }
    let reasons =
        reasons.iter().map(|(count, reason)| format!("{} {reason}", format_count(*count)));
    (total > 0).then(|| {
        html! {
            (format_count(total)) " of the " (format_quantity(ledger.copied, "copied request"))
            " (" (format_ratio(total as f64 / ledger.copied.max(total) as f64)) ") had no comparison: "
            (Vec::from_iter(reasons).join("; ")) "."
        }
    })
}

fn describe_drop(reason: DropReason) -> String {
    let mut characters = reason.description().trim_end_matches('.').chars();
    let initial = String::from_iter(characters.next().map(|it| it.to_ascii_lowercase()));
    format!("dropped because {initial}{}", characters.as_str())
}

/// Lists the inputs that masking has replaced, each after its route or table.
fn explain_masked_inputs(report: &Report) -> Option<Markup> {
    let inputs = Vec::from_iter(report.masked_inputs.iter().flat_map(|(section, selectors)| {
        let owner = section.split_once('.').map_or("any route", |(_, name)| name.trim_matches('"'));
        selectors.iter().map(move |selector| {
            let name = selector.strip_prefix("request.").or(selector.strip_prefix("body."));
            (owner, name.unwrap_or(selector))
        })
    }));
    let (listed, omitted) = inputs.split_at(inputs.len().min(MAX_NAME_COUNT));
    (!inputs.is_empty()).then(|| {
        html! {
            "Both versions got masked values for some fields, so code that runs only for a particular real "
            "value was not tested: "
            @for (index, fields) in listed.chunk_by(|left, right| left.0 == right.0).enumerate() {
                @if index > 0 { ", " }
                (fields[0].0) @if fields.len() == 1 { " (field " } @else { " (fields " } (render_names(fields.iter().map(|field| field.1))) ")"
            }
            @if !omitted.is_empty() { " and " (format_quantity(omitted.len() as u64, "more field")) } "."
        }
    })
}

pub(super) fn list_gaps(report: &Report) -> Vec<Markup> {
    let mut items = Vec::from_iter(explain_uncompared(report));
    let routes = report.routes.iter().filter(|route| route.missing_state_count > 0);
    if let count @ 1.. = routes.clone().map(|route| route.missing_state_count).sum() {
        items.push(html! {
            "For " (format_quantity(count, "request")) " to " (render_names(routes.map(|route| &route.route)))
            ", production's data of that time was missing. Both versions ran on earlier data."
        });
    }
    items.extend(explain_masked_inputs(report));
    let routes = report.routes.iter().filter(|route| route.verdicts.conclusive() == 0);
    if let routes @ [_, ..] = &Vec::from_iter(routes.map(|route| &route.route))[..] {
        items.push(html! { "No request had a clear result on " (render_names(routes)) "." });
    }
    if let count @ 1.. = report.rule_dependent_matches {
        items.push(html! { "In " (format_quantity(count, "request")) " with the same result, a rule relaxed the comparison of a field." });
    }
    items
}
