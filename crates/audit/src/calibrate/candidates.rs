//! Lists the tokenized inputs whose names and values show nothing personal.

use std::collections::{BTreeMap, BTreeSet};

use heck::ToSnakeCase;
use serde::Serialize;
use shadowtee_capture::{Capture, CaptureKind};
use shadowtee_masking::{
    Action, Direction, FieldSample, Masker, SafeKind, Sensitivity, classify_path, classify_section,
    find_safe_kind, fits_kind, format_selector, has_precise_number, has_sensitive_value,
    is_common_name, is_label, is_time, names_people,
};
use shadowtee_snapshot::ConstraintKind;

use crate::DatabaseSample;
use crate::database::list_fields;
use crate::subject::{Subject, is_state_label};
use crate::suggest::build_field;

/// Text with more distinct values than this is data, on which a service does not branch.
const MAX_LABEL_COUNT: usize = 256;
/// Shorter numbers are often equal by chance.
const MIN_DISTINCT_NUMBER_LENGTH: usize = 5;

/// A field or column of the policy.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct InputField {
    /// The TOML key of its section.
    pub section: String,
    /// Its selector.
    pub selector: String,
}

/// Tokenized inputs that hold the same data, and so must be kept together.
#[derive(Clone, Debug, Serialize)]
pub struct Candidate {
    /// The fields and columns.
    pub fields: BTreeSet<InputField>,
    /// How many distinct values were sampled.
    pub value_count: usize,
    /// Whether every word of the names is known to say nothing about a person. Otherwise only the
    /// user can tell.
    pub is_known_safe: bool,
}

/// A tokenized input, with what its samples show.
struct Input {
    keys: Vec<String>,
    tokens: BTreeSet<String>,
    may_be_kept: bool,
    is_known_safe: bool,
}

#[derive(Default)]
struct Inputs(BTreeMap<InputField, Input>);

pub(super) fn get_direction(capture: &Capture) -> Direction {
    match capture.header.kind {
        CaptureKind::Inbound { .. } => Direction::Inbound,
        _ => Direction::Outbound,
    }
}

/// Whether the service receives `leaf`. What it sends is compared in masked form as well.
pub(super) fn is_input(direction: Direction, leaf: &FieldSample) -> bool {
    (leaf.keys[0] == "response") == (direction == Direction::Outbound)
}

fn is_number(text: &str) -> bool {
    text.parse::<f64>().is_ok()
}

fn may_be_password(text: &str) -> bool {
    const MIN_PASSWORD_LENGTH: usize = 6;
    text.len() >= MIN_PASSWORD_LENGTH && !is_number(text)
}

impl Inputs {
    /// Records a value of the field at `keys`, whose names `path` has. `value` is `None` if its
    /// token is that of an email address, a card or the like.
    fn add_value(
        &mut self,
        (section, keys): (&str, &[String]),
        judge_names: impl FnOnce() -> (bool, bool),
        token: String,
        value: Option<&str>,
    ) -> &mut Input {
        let selector = format_selector(keys.iter().map(String::as_str));
        let input = self.0.entry(InputField { section: section.into(), selector });
        let input = input.or_insert_with(|| {
            let (may_be_kept, is_known_safe) = judge_names();
            let may_be_kept = may_be_kept
                && classify_section(section) == Sensitivity::Unknown
                && !keys.iter().any(|key| key == "*");
            Input { keys: keys.into(), tokens: BTreeSet::new(), may_be_kept, is_known_safe }
        });
        input.may_be_kept &= value
            .is_some_and(|it| is_label(it) && !has_sensitive_value(it) && !has_precise_number(it));
        let (kind, name) = (find_safe_kind(keys, |_| false), &keys[keys.len() - 1]);
        input.is_known_safe &=
            kind.zip(value).is_some_and(|(kind, it)| it.is_empty() || fits_kind(kind, name, it));
        let own_keys = &keys[usize::from(!section.starts_with("table"))..];
        let subject = Subject::from_section(section, std::iter::empty());
        input.is_known_safe &=
            match value.filter(|it| it.contains(char::is_alphabetic) && !is_time(it)) {
                Some(label) => !subject.requires_state_labels(own_keys) || is_state_label(label),
                None => !subject.may_describe_person(own_keys),
            };
        // A boolean and an empty text are their own tokens.
        input.tokens.extend((value != Some(&token)).then_some(token));
        input
    }

    fn add_captures(&mut self, masker: &Masker, captures: &[Capture]) {
        let mut lister = masker.clone();
        for capture in captures {
            let (direction, request) = (get_direction(capture), &capture.exchange.request);
            let Some(section) = masker.policy().find_section(direction, request) else { continue };
            let fields = lister.list_fields(direction, &capture.exchange).unwrap_or_default();
            let leaves = fields.leaves.iter().filter(|leaf| is_input(direction, leaf));
            let secrets = leaves.clone().filter(|leaf| leaf.action == Action::Redact);
            let secret_roots = BTreeSet::from_iter(secrets.map(|leaf| &leaf.keys[0]));
            for leaf in leaves.filter(|leaf| leaf.action == Action::Tokenize) {
                let is_shared = matches!(leaf.keys[0].as_str(), "header" | "cookie" | "claim");
                let value = masker.reveal_token(&leaf.value);
                let judge_names = || {
                    let (may_be_kept, is_known_safe) = judge_names(&leaf.keys[1..]);
                    // A cookie that holds an ID or a state is often a credential.
                    (may_be_kept, is_known_safe && leaf.keys[0] != "cookie")
                };
                let field = (if is_shared { "shared" } else { section }, &leaf.keys[..]);
                let input =
                    self.add_value(field, judge_names, leaf.value.clone(), value.as_deref());
                // A capture lacks the redacted value, so nothing shows whether a text beside it repeats it.
                input.is_known_safe &= is_shared
                    || !secret_roots.contains(&leaf.keys[0])
                    || !value.as_deref().is_some_and(may_be_password);
            }
        }
    }

    fn add_tables(&mut self, masker: &Masker, database: &DatabaseSample) {
        for sample in &database.tables {
            let table = &sample.table;
            let section = build_field(&table.name, "").section;
            for (column, values) in sample.list_columns().filter(|(it, _)| !it.is_generated) {
                // A tokenized key belongs to a table of personal data.
                let is_key = table.constraints.iter().any(|constraint| {
                    matches!(constraint.kind, ConstraintKind::ForeignKey { .. })
                        && constraint.columns.contains(&column.name)
                });
                let rows = list_fields(&mut sample.create_masker(masker, column), column, values);
                let leaves = rows.into_iter().flat_map(|row| row.leaves);
                for leaf in leaves.filter(|leaf| leaf.action == Action::Tokenize) {
                    let judge_names = || {
                        let (may_be_kept, is_known_safe) = judge_names(&leaf.keys);
                        let is_personal = is_key && is_number(&leaf.value);
                        (may_be_kept && !is_personal, is_known_safe)
                    };
                    let token = masker.tokenize_text(&leaf.value);
                    self.add_value((&section, &leaf.keys), judge_names, token, Some(&leaf.value));
                }
            }
        }
    }
}

/// Returns whether the field at `keys` may be kept, and whether it is known to be safe.
fn judge_names(keys: &[String]) -> (bool, bool) {
    let Some(name) = keys.last() else { return (false, false) };
    let kind = find_safe_kind(keys, |_| false);
    // The value of `owner` is a person, and `owner.slug` can be that person's name.
    let may_name_person =
        keys.iter().any(|key| names_people(key)) && kind.is_none_or(|kind| kind == SafeKind::Other);
    let may_be_kept =
        classify_path(keys) == Sensitivity::Unknown && !names_people(name) && !may_name_person;
    (may_be_kept, is_common_name(name) && kind.is_some())
}

/// Whether `personal_tokens` has one of the texts among `tokens`, or most of them if they are numbers.
fn shares_values(tokens: &BTreeSet<String>, personal_tokens: &BTreeSet<String>) -> bool {
    let shared = Vec::from_iter(tokens.intersection(personal_tokens));
    shared.iter().any(|token| !is_number(token)) || shared.len() * 2 > tokens.len()
}

/// Lists the candidates among the inputs that `masker` tokenizes in the masked `captures` and in
/// `database`. A field that shares a value with a personal one is none.
pub fn list_candidates(
    masker: &Masker,
    captures: &[Capture],
    database: Option<&DatabaseSample>,
) -> Vec<Candidate> {
    let mut inputs = Inputs::default();
    inputs.add_captures(masker, captures);
    database.inspect(|database| inputs.add_tables(masker, database));
    // Each group has its fields, and what joins another field with them: a text's token, or the
    // name of a number, since unrelated numbers are often equal.
    let mut groups = Vec::<(Vec<(InputField, Input)>, BTreeSet<String>)>::new();
    let mut personal_tokens = BTreeSet::new();
    for (field, input) in inputs.0.into_iter().filter(|(_, input)| !input.tokens.is_empty()) {
        let texts = input.tokens.iter().filter(|token| !is_number(token)).cloned();
        let mut links = BTreeSet::from_iter(texts);
        let is_dated =
            links.iter().all(|text| text.starts_with(char::is_numeric) && text.contains(':'));
        if !input.may_be_kept || (links.len() > MAX_LABEL_COUNT && !is_dated) {
            let is_distinct =
                |token: &String| !is_number(token) || token.len() >= MIN_DISTINCT_NUMBER_LENGTH;
            personal_tokens.extend(input.tokens.into_iter().filter(is_distinct));
            continue;
        }
        if links.is_empty() {
            links.extend(input.keys.last().map(|name| format!("\0{}", name.to_snake_case())));
        }
        let mut members = vec![(field, input)];
        for (others, other_links) in
            Vec::from_iter(groups.extract_if(.., |(_, other)| !other.is_disjoint(&links)))
        {
            members.extend(others);
            links.extend(other_links);
        }
        groups.push((members, links));
    }
    groups.retain(|(members, _)| {
        members.iter().all(|(_, input)| !shares_values(&input.tokens, &personal_tokens))
    });
    let to_candidate = |(members, _): (Vec<(InputField, Input)>, _)| Candidate {
        value_count: BTreeSet::from_iter(members.iter().flat_map(|(_, it)| &it.tokens)).len(),
        is_known_safe: members.iter().all(|(_, input)| input.is_known_safe),
        fields: members.into_iter().map(|(field, _)| field).collect(),
    };
    groups.into_iter().map(to_candidate).collect()
}
