//! The form that replays the range of a run that has ended.

use std::collections::HashSet;

use maud::{Markup, html};
use shadowtee_cluster::{Run, RunReport};

/// Offers each candidate that one of `runs` has used. The controller has no masking key, with
/// which a new service's environment would have to be encrypted.
pub fn render_replay_form(results: &RunReport, runs: &[Run]) -> Markup {
    let (run, mut names) = (&results.run, HashSet::new());
    let others = runs.iter().rev().filter(|other| other.id != run.id);
    let mut choices = Vec::from_iter([run].into_iter().chain(others));
    choices.retain(|it| it.spec.control.is_some() && names.insert(&it.spec.candidate.name));
    html! {
        h2 #replay { "Replay" }
        @if !choices.is_empty() {
            form.actions method="post" action={ "/runs/" (run.id) "/replay" } {
                input type="hidden" name="request_id" value=(rand::random::<u64>());
                select name="spec_of" aria-label="Candidate" {
                    @for choice in choices { option value=(choice.id) { (choice.spec.candidate.name) ", as configured in run " (choice.id) } }
                }
                button name="is_mismatches_only" value="false" { "Replay all requests" }
                @if results.summary.verdicts.mismatches > 0 {
                    button name="is_mismatches_only" value="true" { "Replay the sessions that mismatched" }
                }
            }
        }
        p.muted {
            "Workers start the candidate's files or image as they are now. For another candidate or other settings, use "
            code { "shadowtee run start --range-of " (run.id) " --candidate NAME" } "."
        }
    }
}
