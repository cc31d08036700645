//! Names what spoils verdicts, and proposes the change that removes it.
//!
//! No trace says which input a wrong value came from. So masked inputs are ranked by how their
//! names relate to the field that differs and to the control's error message.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::Serialize;
use shadowtee_capture::{Exchange, Failure, Outcome, Request};
use shadowtee_cluster::Run;
use shadowtee_config::{CompareRule, RuleAction};
use shadowtee_diff::{is_quantity_name, matches_pattern, split_name};
use shadowtee_masking::{
    Direction, FieldSample, Key, Masker, Policy, SafeKind, Sensitivity, classify_path,
    classify_section, find_safe_kind, format_selector, is_label, scrub_key,
};
use shadowtee_verdict::{
    Channel, DifferenceKind, Evidence, Location, MessageView, RunSummary, Suspect,
};

use crate::{FirstCause, Group};

const MAX_SUSPECT_COUNT: usize = 3;
/// A difference in a greater share of its route's requests is frequent.
const FREQUENT_RATIO: f64 = 0.25;
/// A longer body is a page, which contains many names by chance.
const MAX_ERROR_MESSAGE_BYTES: usize = 1024;
/// A service usually branches on a value whose name ends with one of these words.
const ENUM_WORDS: &[&str] = &[
    "code", "currency", "format", "id", "kind", "mode", "plan", "role", "sort", "state", "status",
    "tier", "type",
];

/// A field in which production's own version does not reproduce production.
#[derive(Clone, Debug, Serialize)]
pub struct Proposal {
    /// The route, channel and field.
    #[serde(flatten)]
    pub location: Location,
    /// The share of the route's requests in which the field differs.
    pub ratio: f64,
    /// The likely cause.
    pub suspect: Suspect,
    /// The tokenized inputs that are most likely to be the cause, best first.
    pub masked_fields: Vec<MaskedField>,
    /// What to do.
    pub advice: String,
    /// TOML for the policy or the configuration, as `advice` says. It may be empty.
    pub change: String,
}

/// A field or column that the policy tokenizes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct MaskedField {
    /// The TOML key of the policy's section.
    pub section: String,
    /// The selector.
    pub selector: String,
    /// Whether a `tokenize` rule of the policy lists the field.
    pub is_listed: bool,
}

pub(crate) fn propose_changes(
    run: &Run,
    policy: &Policy,
    summary: &RunSummary,
    causes: &[FirstCause],
    unattributed: &[Group],
) -> Vec<Proposal> {
    // If the candidate is production's own version, its regressions are noise that needs a rule.
    let is_calibration_run = run
        .spec
        .control
        .as_ref()
        .is_some_and(|control| control.config == run.spec.candidate.config);
    let false_regressions = causes.iter().map(|cause| &cause.group).filter(|_| is_calibration_run);
    let mut locations = BTreeSet::new();
    let mut groups: Vec<_> = unattributed
        .iter()
        .filter(|group| group.cause.is_none())
        .chain(false_regressions)
        .filter(|group| locations.insert(&group.location))
        .map(|group| {
            let route = summary.routes.get(&group.location.route);
            (group, group.count as f64 / route.map_or(1, |route| route.verdicts.total()) as f64)
        })
        .collect();
    // One failed request, such as a login, spoils the rest of its session.
    groups.sort_by_key(|&(group, ratio)| (ratio <= FREQUENT_RATIO, &group.first_time));
    groups.into_iter().map(|(group, ratio)| build_proposal(policy, group, ratio)).collect()
}

pub(crate) fn quote(text: &str) -> String {
    toml::Value::from(text).to_string()
}

/// Returns the rule for a difference of production's own version at `location`. `suspect` is `None`
/// if two executions of that version differ from each other.
pub fn propose_rule(location: &Location, suspect: Option<Suspect>) -> Option<CompareRule> {
    let (action, field) = match (suspect, location.field.split_once("[]")) {
        (None, Some((array, _))) => (RuleAction::Unordered, array),
        (None, None) => (RuleAction::Generated, &*location.field),
        (Some(Suspect::Replay), _) => return None,
        // `use_control` applies to neither.
        _ if location.channel == Channel::Rows => return None,
        _ if location.channel == Channel::Response && location.field == "status" => return None,
        _ => (RuleAction::UseControl, &*location.field),
    };
    let (field, route) = (field.into(), Some(location.route.clone()));
    Some(CompareRule { action, field, route, kind: None, tolerance: None, reason: None })
}

fn format_rule(location: &Location, suspect: Option<Suspect>) -> String {
    let keys = propose_rule(location, suspect).and_then(|rule| toml::Table::try_from(rule).ok());
    let format_keys = |keys: toml::Table| {
        let [action, route, field] = ["action", "route", "field"].map(|key| &keys[key]);
        format!("[[compare.rule]]\naction = {action}\nroute = {route}\nfield = {field}")
    };
    keys.map(format_keys).unwrap_or_default()
}

/// Returns one TOML table for each section, in the order of `fields`.
fn format_keep_rules(fields: &[MaskedField]) -> String {
    let mut sections = BTreeSet::new();
    let format_section = |first: &MaskedField| {
        let members = fields.iter().filter(|field| field.section == first.section);
        let selectors: Vec<_> = members.clone().map(|field| quote(&field.selector)).collect();
        let notes: String = (members.filter(|field| field.is_listed))
            .map(|field| {
                format!("# The policy tokenizes {} by a rule. Remove it.\n", quote(&field.selector))
            })
            .collect();
        format!("[{}]\nkeep = [{}]\n{notes}", first.section, selectors.join(", "))
    };
    fields.iter().filter(|field| sections.insert(&field.section)).map(format_section).collect()
}

/// Whether `field` can be an input of the request of `evidence` on `route`.
fn is_reachable(
    policy: &Policy,
    field: &MaskedField,
    route: &str,
    evidence: Option<&Evidence>,
) -> bool {
    let Some((kind @ ("inbound" | "outbound"), pattern)) = field.section.split_once('.') else {
        return true;
    };
    let (method, target) = pattern.trim_matches('"').split_once(' ').unwrap_or_default();
    if kind == "inbound" {
        return route.split_once(' ').is_some_and(|(route_method, template)| {
            matches_pattern(method, route_method) && template == target
        });
    }
    let calls = evidence.iter().flat_map(|evidence| &evidence.production.calls);
    let template = &target[target.find('/').unwrap_or(0)..];
    calls.filter_map(|call| parse_call(&call.start_line)).any(|request| {
        matches_pattern(method, &request.method)
            && policy.get_route_template(Direction::Outbound, &request) == template
    })
}

/// Parses `METHOD URL`.
pub(crate) fn parse_call(start_line: &str) -> Option<Request> {
    let (method, url) = start_line.split_once(' ')?;
    let location = url.split_once("://").map_or(url, |(_, location)| location);
    let (authority, target) = location.split_at(location.find('/')?);
    let [method, authority, target] = [method, authority, target].map(String::from);
    Some(Request { method, authority, target, ..Request::default() })
}

/// Returns the inbound request that `message` shows.
pub(crate) fn build_request(message: &MessageView) -> Request {
    let (method, target) = message.start_line.split_once(' ').unwrap_or_default();
    Request {
        method: method.into(),
        target: target.into(),
        headers: message.headers.iter().cloned().collect(),
        body: message.body.clone().into(),
        ..Request::default()
    }
}

fn build_proposal(policy: &Policy, group: &Group, ratio: f64) -> Proposal {
    let location = &group.location;
    let masked_fields = match group.suspect {
        Some(Suspect::Masking | Suspect::State) => rank_masked_fields(policy, group, ratio),
        _ => Vec::new(),
    };
    let is_whole_call =
        location.channel == Channel::Calls && location.field.matches(' ').count() < 2;
    let (suspect, advice, change) = match (group.suspect, group.kind) {
        (None, _) => (
            Suspect::State,
            "Two executions of the same version differ here. Add a rule to the configuration.",
            format_rule(location, None),
        ),
        (_, DifferenceKind::Refused) => (
            Suspect::Replay,
            "The control is refused too. Add the destination to `egress.origins` and record production's calls to it, or declare an `[[egress.stub]]`.",
            String::new(),
        ),
        (Some(Suspect::Replay), _) => {
            (Suspect::Replay, "See the inconclusive reasons and the ledger's drops.", String::new())
        }
        (_, DifferenceKind::Extra) if is_whole_call => (
            Suspect::Replay,
            "Production's call was not recorded for these requests. Send it through the egress tee with the request's `baggage` header, or list it in `capture.context_free_routes` if its answer is cached.",
            String::new(),
        ),
        _ if !masked_fields.is_empty() => (
            Suspect::Masking,
            "The service probably computes on a tokenized input. If it is not sensitive, keep it in the policy; then create a new snapshot and run.",
            format_keep_rules(&masked_fields),
        ),
        (Some(Suspect::Masking), _) => (
            Suspect::Masking,
            "The service rejects a masked value. The control's response in the HTML report shows which.",
            String::new(),
        ),
        _ => (
            Suspect::State,
            "The value depends on a column that the policy does not list, or on state that the snapshot lacks or that other sessions change. Run `policy check`, cut generations more often, or compare the field with the control.",
            format_rule(location, group.suspect),
        ),
    };
    Proposal {
        location: location.clone(),
        ratio,
        suspect,
        masked_fields,
        advice: advice.into(),
        change,
    }
}

/// Returns the lower-case words of the last key of a field or selector, last first.
pub(crate) fn list_name_words(field: &str) -> Vec<String> {
    split_name(get_last_key(field)).map(str::to_lowercase).collect()
}

fn get_last_key(field: &str) -> &str {
    field
        .trim_end_matches("[]")
        .trim_end_matches(".#text")
        .rsplit(['.', ' '])
        .next()
        .unwrap_or_default()
}

/// Lists the fields of the example's request, each with whether a rule selects it and whether its
/// value is like a label or a number.
fn list_inputs(
    policy: &Policy,
    route: &str,
    evidence: &Evidence,
) -> Vec<(MaskedField, bool, bool)> {
    let request = build_request(&evidence.request);
    // Only the names of the fields and the shapes of their values are used, so any key will do.
    let mut masker = Masker::new(&Key::from_bytes([0; 32]), policy);
    let exchange = Exchange { request, outcome: Outcome::Failure(Failure::Reset) };
    let leaves = masker.list_fields(Direction::Inbound, &exchange).unwrap_or_default().leaves;
    let section = format!("inbound.{}", quote(route));
    let to_field = |leaf: FieldSample| {
        let selector = format_selector(leaf.keys.iter().map(|key| scrub_key(key)));
        let field = MaskedField { section: section.clone(), selector, is_listed: false };
        (field, leaf.is_classified, is_label(&leaf.value))
    };
    leaves.into_iter().map(to_field).collect()
}

/// Returns the names on the path of `field`, which starts with its table if it is a column.
fn list_path_keys(field: &MaskedField) -> Vec<&str> {
    let table = field.section.strip_prefix("table.");
    table.into_iter().chain(field.selector.split('.')).collect()
}

/// Whether `field` is an input of the service whose name does not suggest personal data.
pub(crate) fn may_be_kept(field: &MaskedField) -> bool {
    is_input(field)
        && classify_section(&field.section) == Sensitivity::Unknown
        && classify_path(&list_path_keys(field)) == Sensitivity::Unknown
}

fn is_input(field: &MaskedField) -> bool {
    let output_root = if field.section.starts_with("outbound") { "request" } else { "response" };
    !field.selector.starts_with(output_root)
}

/// Whether `field` is an input whose name shows it to be an ID, a number, a label or a time. No
/// sample shows its real values, so any other name could be personal.
fn is_safe_to_propose(field: &MaskedField) -> bool {
    let keys = list_path_keys(field);
    let is_safe = match find_safe_kind(&keys, |_| false) {
        None | Some(SafeKind::Other | SafeKind::EnumOrText) => false,
        // A cookie that holds an ID or a state is often a credential.
        Some(kind) if keys[0] == "cookie" => {
            kind == SafeKind::Enum && !get_last_key(&field.selector).ends_with("state")
        }
        Some(_) => !field.selector.contains('*'),
    };
    is_safe && is_input(field) && classify_section(&field.section) == Sensitivity::Unknown
}

pub(crate) fn list_tokenized_fields(policy: &Policy) -> impl Iterator<Item = MaskedField> {
    policy.list_tokenized_fields().map(|(section, selector)| MaskedField {
        section: section.into(),
        selector: selector.into(),
        is_listed: true,
    })
}

fn rank_masked_fields(policy: &Policy, group: &Group, ratio: f64) -> Vec<MaskedField> {
    let route = &group.location.route;
    let evidence = group.examples.iter().find_map(|example| example.evidence.as_deref());
    let listed =
        list_tokenized_fields(policy).filter(|field| is_reachable(policy, field, route, evidence));
    let inputs = evidence.map(|evidence| list_inputs(policy, route, evidence)).unwrap_or_default();
    let unlisted = inputs.iter().filter(|(_, is_classified, _)| !is_classified);
    let unlisted = unlisted.map(|(field, ..)| field.clone());
    let has_free_text = |field: &MaskedField| {
        let key = get_last_key(&field.selector);
        inputs.iter().any(|(input, _, is_label)| !is_label && get_last_key(&input.selector) == key)
    };
    let is_status = group.location.field == "status";
    let error_message = evidence
        .and_then(|evidence| evidence.control.as_ref())
        .filter(|control| is_status && control.response.body.len() <= MAX_ERROR_MESSAGE_BYTES)
        .map(|control| control.response.body.to_lowercase());
    let field_words = list_name_words(&group.location.field);
    // A masked column spoils most requests that use it. A masked input may be rare.
    let is_frequent = ratio > FREQUENT_RATIO;
    let compute_score = |field: &MaskedField| {
        let words = list_name_words(&field.selector);
        if !is_safe_to_propose(field) || has_free_text(field) {
            return 0;
        }
        let key = get_last_key(&field.selector);
        let is_own_input = field.section.starts_with("inbound");
        let is_enum = words.first().is_some_and(|word| ENUM_WORDS.contains(&word.as_str()));
        let clues = [
            (
                key.len() > 2
                    && error_message
                        .as_ref()
                        .is_some_and(|message| message.contains(&key.to_lowercase())),
                8,
            ),
            (
                is_frequent
                    && is_quantity_name(key)
                    && is_quantity_name(get_last_key(&group.location.field)),
                4,
            ),
            (is_frequent && words.iter().any(|word| field_words.contains(word)) && !is_status, 2),
            (is_frequent && is_enum && !field.section.starts_with("table"), 1),
            (is_own_input, if is_enum || is_quantity_name(key) { 3 } else { 2 }),
        ];
        clues.into_iter().filter(|clue| clue.0).map(|clue| clue.1).sum()
    };
    let ranked: BTreeSet<_> =
        listed.chain(unlisted).map(|field| (Reverse(compute_score(&field)), field)).collect();
    let best_score = ranked.first().map_or(0, |(Reverse(score), _)| *score);
    let suspects =
        ranked.into_iter().filter(|(Reverse(score), _)| *score > 0 && *score * 2 > best_score);
    suspects.take(MAX_SUSPECT_COUNT).map(|(_, field)| field).collect()
}
