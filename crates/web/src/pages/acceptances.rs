//! A run's accepted differences, and the forms that revoke them.

use maud::{Markup, html};
use shadowtee_cluster::{Acceptance, Run};
use shadowtee_report::{Report, describe_difference, describe_group, format_count, render_values};

use super::difference::build_difference_url;
use crate::actions::DifferenceName;
use crate::auth::Access;
use crate::layout::render_table;

pub fn render_acceptances(run: &Run, report: &Report, access: Access) -> Markup {
    let rows = report.accepted_differences.iter().map(|accepted| {
        let (group, approval) = (&accepted.group, &accepted.approval);
        html! {
            td.text {
                a href=(build_difference_url(run.id, group, 0)) { (describe_group(group)) }
                div.muted { (group.location.route) }
            }
            td.text { @if let Some(example) = group.examples.first() { (render_values(example)) } }
            td.figure { (format_count(group.count)) }
            td.text { (approval.reason) }
            td.text {
                (approval.approver.as_deref().unwrap_or("a rule"))
                @if let Some(time) = &approval.accepted_at { div.muted { (time) } }
            }
        }
    });
    html! {
        @if !report.accepted_differences.is_empty() {
            h2 { "Accepted differences" }
            (render_table(&["difference", "example", "requests", "reason", "accepted by"], rows, ""))
        }
        @if access == Access::Admin { (render_revocations(run)) }
    }
}

/// The name is entered on the next page, since this one may reload.
fn render_revocations(run: &Run) -> Markup {
    let render_form = |name: DifferenceName, description: Markup| {
        html! {
            div.actions {
                form action={ "/runs/" (run.id) "/revoke" } { (name.render_input()) button { "Revoke…" } (description) }
            }
        }
    };
    html! {
        @for it in &run.acceptances {
            @let name = DifferenceName::new(&it.location, it.kind, &it.status_change);
            (render_form(DifferenceName { accepted_at: Some(it.time), ..name }, render_difference(it)))
        }
        @for rule in &run.accepted_rules {
            @let (route, field) = (rule.route.clone().unwrap_or_default(), rule.field.clone());
            (render_form(DifferenceName { route, field, ..DifferenceName::default() }, html! { code { (rule) } }))
        }
    }
}

pub fn render_difference(Acceptance { location, kind, status_change, .. }: &Acceptance) -> Markup {
    html! { (location.route) " " code { (describe_difference(location, *kind, status_change)) } }
}
