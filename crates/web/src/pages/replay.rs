//! The form that replays the range of a run that has ended.

use std::collections::HashSet;

use maud::{Markup, html};
use shadowtee_cluster::{Run, RunReport};

use crate::actions::CONTROL_SUFFIX;

/// Offers each candidate and control that one of `runs` has used. The controller has no masking key, with
/// which a new service's environment would have to be encrypted.
pub fn render_replay_form(results: &RunReport, runs: &[Run]) -> Markup {
    let (run, mut names) = (&results.run, HashSet::new());
    let others = runs.iter().rev().filter(|other| other.id != run.id);
    let sources = [run].into_iter().chain(others).filter(|it| it.spec.control.is_some());
    let candidates = sources.clone().map(|it| (it.id, &it.spec.candidate, ""));
    let controls =
        sources.filter_map(|it| Some((it.id, it.spec.control.as_ref()?, CONTROL_SUFFIX)));
    let mut choices = Vec::from_iter(candidates.chain(controls));
    choices.retain(|(_, service, _)| names.insert(&service.name));
    html! {
        h2 #replay { "Replay" }
        @if !choices.is_empty() {
            form.actions method="post" action={ "/runs/" (run.id) "/replay" } {
                input type="hidden" name="request_id" value=(rand::random::<u64>());
                select name="spec_of" aria-label="Candidate" {
                    @for (id, service, suffix) in choices { option value={ (id) (suffix) } { (service.name) ", as configured in run " (id) } }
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
