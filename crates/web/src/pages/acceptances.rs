//! A run's accepted differences, and the forms that revoke them.

use maud::{Markup, html};
use shadowtee_cluster::Run;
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

fn render_revocations(run: &Run) -> Markup {
    let render_form = |inputs: Markup, description: Markup| {
        html! {
            div.actions {
                form method="post" action={ "/runs/" (run.id) "/revoke" } {
                    (inputs)
                    input name="approver" aria-label="Your name" placeholder="Your name" autocomplete="name";
                    button { "Revoke" } (description)
                }
            }
        }
    };
    html! {
        @for it in &run.acceptances {
            @let description = describe_difference(&it.location, it.kind, &it.status_change);
            (render_form(
                DifferenceName::new(&it.location, it.kind, &it.status_change).render_input(),
                html! { (it.location.route) " " code { (description) } },
            ))
        }
        @for rule in &run.accepted_rules {
            (render_form(
                html! { input type="hidden" name="route" value=[&rule.route]; input type="hidden" name="field" value=(rule.field); },
                html! { code { (rule) } },
            ))
        }
    }
}
