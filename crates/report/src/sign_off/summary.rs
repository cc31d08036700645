//! The first page. Each list on it has a limit, so that it stays one page.

use maud::{Markup, html};

use super::explain_group;
use super::scope::{list_gaps, render_scope};
use crate::format::format_quantity;
use crate::{
    Finding, GateStatus, MaskedValues, Report, describe_progress, format_count, format_ratio,
};

const MAX_ITEM_COUNT: usize = 4;
const MAX_VALUE_LENGTH: usize = 40;
pub(super) const MAX_NAME_COUNT: usize = 8;
/// A longer reason is cut on this page, and complete on a later one.
const MAX_REASON_LENGTH: usize = 160;

pub(super) fn render_summary(report: &Report) -> Markup {
    let findings = report.list_findings();
    let findings = findings.iter().map(|finding| explain_finding(report, finding));
    html! {
        section.gate.(report.gate.status.get_class()) {
            h2 { "Release gate: " (report.describe_result()) }
            p { (describe_conclusion(report)) }
        }
        (render_section("What is wrong", "ol", findings.collect(), "with their examples"))
        (render_section("What else prevents a release", "ul", list_obstacles(report), "in the appendix"))
        (render_section("What disturbed the test", "ul", list_problems(report), "in the appendix"))
        (render_section("What was accepted", "ul", list_acceptances(report), "with their examples"))
        h2 { "What was tested" }
        (render_scope(report))
        (render_section("What was not tested", "ul", list_gaps(report), "in the appendix"))
        p.signature { span { "Name" } span { "Date" } span { "Signature" } }
    }
}

/// Explains the main difference, with the values of its first example if they are short.
fn explain_finding(report: &Report, finding: &Finding) -> Markup {
    let (group, other_route_count) = (finding.main_group(), finding.count_routes() as u64 - 1);
    let example =
        group.examples.first().filter(|it| group.status_change.is_none() && !it.is_expired());
    let values = example.and_then(|example| {
        let reference = example.control.as_ref().or(example.production.as_ref())?;
        let masked_values =
            MaskedValues::from_evidence(&report.policy, example.evidence.as_deref());
        let values = [example.candidate.as_ref()?, reference];
        let is_short = values.iter().all(|value| value.len() <= MAX_VALUE_LENGTH);
        is_short.then(|| values.map(|value| masked_values.render_text(value)))
    });
    html! {
        (explain_group(report, group))
        @if let Some([value, reference]) = values { " For example, " code { (value) } " instead of " code { (reference) } "." }
        @if other_route_count > 0 { " It probably also affects " (format_quantity(other_route_count, "other route")) "." }
    }
}

fn render_section(title: &str, tag: &str, items: Vec<Markup>, location: &str) -> Markup {
    let list = html! { @for item in items.iter().take(MAX_ITEM_COUNT) { li { (item) } } };
    html! {
        @if !items.is_empty() {
            h2 { (title) }
            @if tag == "ol" { ol { (list) } } @else { ul { (list) } }
            @if items.len() > MAX_ITEM_COUNT {
                p { "The other " (format_count((items.len() - MAX_ITEM_COUNT) as u64)) " are listed below, " (location) "." }
            }
        }
    }
}

fn describe_conclusion(report: &Report) -> String {
    let (name, verdicts) = (&report.run.candidate.name, report.verdicts);
    let total = format_quantity(verdicts.total(), "compared request");
    let finding_count = report.list_findings().len() as u64;
    let findings = format_quantity(finding_count, "likely regression");
    match report.gate.status {
        GateStatus::InProgress => {
            let progress =
                report.progress.as_ref().map(|it| format!(": {}", describe_progress(it)));
            let progress = progress.unwrap_or_default();
            format!("The run has not finished{progress}. It has found {findings} in {name} so far.")
        }
        GateStatus::Partial => format!(
            "{name} has no unaccepted difference in the {total}, but these are only the sessions that \
             differed in an earlier run. A release needs a replay of all traffic."
        ),
        GateStatus::Failed if finding_count > 0 => {
            format!("Do not release {name}. It has {findings}, found in {total}.")
        }
        GateStatus::Failed => format!("This run does not show that {name} is safe to release."),
        GateStatus::Passed if report.accepted_differences.is_empty() => {
            format!("{name} showed no regression in {total}.")
        }
        GateStatus::Passed => {
            format!("{name} differed in {total} only in the ways that were accepted as intended.")
        }
    }
}

fn list_obstacles(report: &Report) -> Vec<Markup> {
    let (mut items, mut uncovered_routes, settings) =
        (Vec::new(), Vec::new(), &report.gate.settings);
    for check in &report.gate.checks {
        let is_route = report.routes.iter().any(|route| route.route == check.name);
        for failure in &check.obstacles {
            // The advice after the semicolon names settings and commands.
            let (fact, advice) = failure.split_once("; ").unwrap_or((failure, ""));
            let mut fact = shorten_text(fact);
            if advice.starts_with("min_compared_ratio") {
                fact +=
                    &format!(", and {} are required", format_ratio(settings.min_compared_ratio));
            }
            let mut characters = fact.chars();
            let initial = String::from_iter(characters.next().map(|it| it.to_ascii_uppercase()));
            items.push(match is_route {
                true => html! { "On " code { (check.name) } ", " (fact) "." },
                false if check.name == "refusals" => html! { "The connection to " (fact) "." },
                false => html! { (initial) (characters.as_str()) "." },
            });
        }
        uncovered_routes.extend(check.lacks_coverage.then_some(&check.name));
    }
    if !uncovered_routes.is_empty() {
        let routes = render_names(uncovered_routes);
        items.insert(0, html! {
            "Too few requests had a clear result on " (routes) ". A route needs one for at least "
            (format_quantity(settings.min_comparisons_per_route, "request")) ", and for "
            (format_ratio(settings.min_conclusive_ratio)) " of its requests."
        });
    }
    // They are expected until the run has finished, and the conclusion names a partial run.
    if matches!(report.gate.status, GateStatus::Failed) { items } else { Vec::new() }
}

/// A service's output follows the first line of a problem, and usually ends with the error.
fn list_problems(report: &Report) -> Vec<Markup> {
    let problems = report.problems.iter().map(|problem| {
        let mut lines = problem.trim().lines();
        let (first_line, last_line) = (lines.next().unwrap_or_default(), lines.next_back());
        html! { (shorten_text(first_line)) @if let Some(line) = last_line { " " code { (shorten_text(line)) } } }
    });
    problems.collect()
}

fn list_acceptances(report: &Report) -> Vec<Markup> {
    let render_reason = |reason: &str| html! { q { (shorten_text(reason)) } };
    let differences = report.accepted_differences.iter().map(|accepted| {
        let approver = accepted.approval.approver.as_deref().map_or("a rule".into(), shorten_text);
        html! { (explain_group(report, &accepted.group)) " Accepted by " (approver) ": " (render_reason(&accepted.approval.reason)) }
    });
    let effects = report.uncompared_effects.iter().filter_map(|effect| {
        let (description, reason) = (effect.describe(), effect.waiver_reason.as_ref()?);
        let fact = description.split("; ").next()?;
        Some(html! { "Not compared: " (shorten_text(fact)) ". Waived: " (render_reason(reason)) })
    });
    let refusals = report.refusals.iter().filter_map(|refusal| {
        let reason = render_reason(refusal.accepted_reason.as_ref()?);
        let mut groups = report.accepted_differences.iter();
        (!groups.any(|it| it.group.location.field == refusal.destination)).then(|| {
            html! { "The " (refusal.side) " tried to contact " code { (refusal.destination) } ". Accepted: " (reason) }
        })
    });
    let races = report.routes.iter().flat_map(|route| {
        route.race_check.races.iter().filter_map(move |race| {
            let reason = render_reason(&race.approval.as_ref()?.reason);
            Some(html! { code { (race.race.field) } " differs when requests to " code { (route.route) } " overlap. Accepted: " (reason) })
        })
    });
    let costs = report.list_cost_increases().filter_map(|increase| {
        let reason = render_reason(increase.waiver_reason.as_ref()?);
        Some(html! { "On " code { (increase.route) } ", " (shorten_text(&increase.describe())) ". Waived: " (reason) })
    });
    differences.chain(costs).chain(effects).chain(refusals).chain(races).collect()
}

pub(super) fn render_names(names: impl IntoIterator<Item: AsRef<str>>) -> Markup {
    let names = Vec::from_iter(names);
    html! {
        @for (index, name) in names.iter().take(MAX_NAME_COUNT).enumerate() {
            @if index > 0 { ", " } code { (name.as_ref()) }
        }
        @if names.len() > MAX_NAME_COUNT { " and " (format_count((names.len() - MAX_NAME_COUNT) as u64)) " more" }
    }
}

fn shorten_text(text: &str) -> String {
    let end = text.floor_char_boundary(MAX_REASON_LENGTH);
    if end < text.len() { format!("{}…", &text[..end]) } else { text.into() }
}
