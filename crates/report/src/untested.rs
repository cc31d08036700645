//! What a run says nothing about.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_cluster::RunReport;
use shadowtee_masking::Policy;
use shadowtee_verdict::{InconclusiveReason, RouteSummary};

use crate::calibration::{list_name_words, list_tokenized_fields, may_be_kept, quote};
use crate::{MaskedField, ReportInput, RouteReport, format_count};

/// Selectors by the TOML key of their section in the policy.
pub(crate) type MaskedInputs = BTreeMap<String, BTreeSet<String>>;

/// Returns one sentence for each gap.
pub(crate) fn list_untested(
    input: ReportInput,
    routes: &[RouteReport],
    masked_inputs: &MaskedInputs,
    results: &RunReport,
) -> Vec<String> {
    let uncovered = routes.iter().filter(|route| route.verdicts.conclusive() == 0);
    let mut untested: Vec<_> =
        uncovered.map(|route| format!("{} has no conclusive verdict.", route.route)).collect();
    untested.extend(routes.iter().filter(|route| route.missing_state_count > 0).map(|route| {
        let (route, count) = (&route.route, format_count(route.missing_state_count));
        format!("{route}: {count} of its requests ran on earlier rows, since the change log lacked production's state.")
    }));
    for (route, drops) in &results.masking_drops {
        let describe =
            |(reason, count)| format!("{route}: {count} captures were dropped as {reason}.");
        untested.extend(drops.iter().map(describe));
    }
    let spec = &input.run.spec;
    if spec.control.is_none() {
        untested.push(
            "The run has no control. Rows were not compared, and only rules and the shapes of values separate noise from regressions.".into(),
        );
    } else if spec.database.is_none() {
        untested.push("The run has no database, so rows were not compared.".into());
    }
    if let Some(addresses @ [_, _, ..]) = spec.database.as_ref().map(|it| &it.addresses[..]) {
        let list = addresses.join(", ");
        untested.push(format!("Each of {list} accepted writes, so a write to one that is a replica in production would have matched."));
    }
    let sinks = spec.egress.kafka_clusters.iter().filter(|(_, sink)| sink.topics.is_empty());
    untested.extend(sinks.map(|(name, _)| {
        format!("The Kafka sink {name} knows no topic of production, so a message that a client dropped for its topic or partition was not compared.")
    }));
    let lost_call_count = results.dropped_call_count;
    if lost_call_count > 0 {
        untested.push(format!("{lost_call_count} of production's outbound calls were dropped."));
    }
    for (route, summary) in &input.summary.routes {
        untested.extend(describe_divergence(route, summary));
    }
    untested.extend(masked_inputs.iter().map(|(section, selectors)| {
        let list = Vec::from_iter(selectors.iter().map(String::as_str)).join(", ");
        format!(
            "Branches on the real values of these tokenized inputs of [{section}] did not run: {list}."
        )
    }));
    let unchecked = input.summary.race_checks.iter().filter(|(_, it)| it.checked_count == 0);
    untested.extend(
        unchecked
            .filter(|(_, checks)| checks.planned_write_count.min(checks.skipped_count) > 0)
            .map(|(route, _)| format!("{route} changes rows, and was not checked for races.")),
    );
    untested
}

/// Describes the requests to `route` in which the control did not do what production did.
fn describe_divergence(route: &str, summary: &RouteSummary) -> Vec<String> {
    const OTHER_PATH: &str = "the path that production took did not run";
    let consequences = [
        (InconclusiveReason::ControlDiffers, OTHER_PATH),
        (InconclusiveReason::Masking, OTHER_PATH),
        (InconclusiveReason::State, OTHER_PATH),
        (InconclusiveReason::Clock, OTHER_PATH),
        (InconclusiveReason::UnverifiedRows, "the rows were not verified"),
    ];
    let inconclusive = consequences.into_iter().filter_map(|(reason, consequence)| {
        let count = format_count(*summary.inconclusive_reasons.get(&reason)?);
        Some(format!("{route}: {consequence} in {count} of its requests ({reason})."))
    });
    let unconfirmed = summary.unconfirmed_fields.iter().flat_map(|(channel, fields)| {
        fields.iter().map(move |(field, &count)| {
            let count = format_count(count);
            format!("{route}: {channel} {field} equalled the control's but not production's in {count} of its requests.")
        })
    });
    inconclusive.chain(unconfirmed).collect()
}

/// Lists the tokenized inputs on which the service may branch, by section of the policy. Both sides
/// take the default branch, so a request can match although the branch that production took is wrong.
/// Each of `unclassified_fields` is `METHOD template: selector`.
pub(crate) fn list_masked_inputs(
    input: ReportInput,
    policy: &Policy,
    unclassified_fields: &[String],
) -> MaskedInputs {
    let unclassified = unclassified_fields.iter().filter_map(|field| {
        let (route, selector) = field.split_once(": ")?;
        let is_inbound = input.summary.routes.contains_key(route);
        let direction = if is_inbound { "inbound" } else { "outbound" };
        let section = format!("{direction}.{}", quote(route));
        Some(MaskedField { section, selector: selector.into(), is_listed: false })
    });
    // An identifier has the same token everywhere, so lookups by it still succeed.
    let is_identifier = |field: &MaskedField| {
        list_name_words(&field.selector).first().is_some_and(|word| word == "id")
    };
    let mut selectors = MaskedInputs::new();
    for field in list_tokenized_fields(policy).chain(unclassified) {
        if may_be_kept(&field) && !is_identifier(&field) {
            selectors.entry(field.section).or_default().insert(field.selector);
        }
    }
    selectors
}
