//! What the set-up and audit tools need to know about a policy's effect.

use std::collections::BTreeSet;
use std::ops::Range;

use shadowtee_capture::{Exchange, Request};

use crate::fields::SampledFields;
use crate::jwt::SIGNATURE_FILLER;
use crate::policy::{ANY_TABLE, Level, Rule, RuleSet, is_match};
use crate::token::{SpanKind, split_spans};
use crate::{ColumnMasker, Direction, MaskError, Masker, Policy, SafeKind, find_safe_kind};

/// Finds the values in `text` that cannot be tokens, and names their kind. Cards are found only
/// with a `masker`. Emails, phones and IBANs look like their tokens, so they are never found.
pub fn find_unmasked_values<'a>(
    text: &'a str,
    masker: Option<&'a Masker>,
) -> impl Iterator<Item = (Range<usize>, &'static str)> {
    split_spans(text).filter_map(move |(range, kind)| {
        let value = &text[range.clone()];
        let (is_unmasked, name) = match kind {
            SpanKind::Card => {
                let digits = value.replace(|symbol: char| !symbol.is_ascii_digit(), "");
                let is_token = masker?.tokenizer.is_card_token(&digits);
                (!is_token && is_written_as_card(text, &range), "card number")
            }
            SpanKind::Jwt => {
                // In a binary file, other text may follow the signature.
                let signature = value.rsplit('.').next()?;
                let is_signed = signature.chars().take(16).any(|symbol| symbol != SIGNATURE_FILLER);
                (signature.len() >= 16 && is_signed && value.starts_with("eyJ"), "signed JWT")
            }
            SpanKind::Secret => (true, "API credential"),
            _ => return None,
        };
        is_unmasked.then_some((range, name))
    })
}

/// Whether the digits at `range`, which have a card's prefix and checksum, stand alone as a card
/// does. One in 30 numbers of that length has both by chance, and so do neighbors in a list.
fn is_written_as_card(text: &str, range: &Range<usize>) -> bool {
    const MAX_LABEL_LENGTH: usize = 64;
    let (before, value, after) = (&text[..range.start], &text[range.clone()], &text[range.end..]);
    let Some(separator) = value.chars().find(|symbol| !symbol.is_ascii_digit()) else {
        let before =
            &before[before.floor_char_boundary(before.len().saturating_sub(MAX_LABEL_LENGTH))..];
        let is_quote = |symbol: char| "\"'\\ ".contains(symbol);
        let label = before.trim_end_matches(is_quote).strip_suffix([':', '=']).unwrap_or_default();
        let label = label.trim_end_matches(is_quote);
        let name =
            label.rsplit(|it: char| !it.is_alphanumeric() && it != '_').next().unwrap_or(label);
        let is_other_number = name.ends_with("_ns")
            || matches!(
                find_safe_kind(&[name], |_| false),
                Some(SafeKind::Identifier | SafeKind::Amount | SafeKind::Time)
            );
        return !is_other_number || name.to_ascii_lowercase().contains("card");
    };
    let lengths = Vec::from_iter(value.split(separator).map(str::len));
    let is_group = |item: &str| item.len() == 4 && item.bytes().all(|byte| byte.is_ascii_digit());
    let is_separator = |symbol: char| !symbol.is_alphanumeric();
    let neighbors = [
        before.strip_suffix(separator).and_then(|rest| rest.rsplit(is_separator).next()),
        after.strip_prefix(separator).and_then(|rest| rest.split(is_separator).next()),
    ];
    matches!(lengths[..], [4, 4, 4, 3 | 4] | [4, 4, 4, 4, 3] | [4, 6, 4 | 5])
        && !separator.is_control()
        && !neighbors.into_iter().flatten().any(is_group)
        && !before.strip_suffix(['.', ':']).is_some_and(|rest| rest.ends_with(char::is_numeric))
}

impl Masker {
    /// Returns the value of `token`, if that has only words, numbers and times. An email address, a
    /// phone number, a card and a JSON Web Token give `None`.
    pub fn reveal_token(&self, token: &str) -> Option<String> {
        self.tokenizer.invert_text(token).filter(|value| self.tokenize_text(value) == token)
    }

    /// Lists the unmasked leaves of `exchange`, with their actions.
    pub fn list_fields(
        &mut self,
        direction: Direction,
        exchange: &Exchange,
    ) -> Result<SampledFields, MaskError> {
        self.log.samples = Some(SampledFields::default());
        let result = self.mask_exchange(direction, exchange);
        let samples = self.log.samples.take();
        result.map(|_| samples.unwrap_or_default())
    }
}

impl ColumnMasker {
    /// Lists the unmasked leaves of a text, number, JSON or XML `value`, with their actions.
    pub fn list_fields(&mut self, value: &str) -> Result<SampledFields, MaskError> {
        self.masker.log.samples = Some(SampledFields::default());
        let result = self.mask_value(value, &mut String::new());
        let samples = self.masker.log.samples.take();
        result.map(|()| samples.unwrap_or_default())
    }
}

/// Tracks which rules of a policy file have selected a field.
pub struct RuleUsage {
    policy: Policy,
    /// The names of the sections that applied to a request or column.
    visited_sections: BTreeSet<String>,
    /// Section names and rule indexes.
    used_rules: BTreeSet<(String, usize)>,
}

/// A rule or section that selected nothing.
#[derive(Debug, PartialEq, Eq)]
pub struct UnusedRule {
    /// The section's TOML key, such as `table."orders"`.
    pub section: String,
    /// `None` if the section itself applied to nothing.
    pub selector: Option<String>,
}

impl RuleUsage {
    /// Starts with every rule unused.
    pub fn new(policy: &Policy) -> Self {
        Self {
            policy: policy.clone(),
            visited_sections: BTreeSet::new(),
            used_rules: BTreeSet::new(),
        }
    }

    /// Records the `fields` of an exchange that starts with `request`.
    pub fn record_exchange(
        &mut self,
        direction: Direction,
        request: &Request,
        fields: &SampledFields,
    ) {
        let policy = self.policy.clone();
        let route_rules = policy.find_route(direction, request).map(|route| &route.rules);
        for rules in route_rules.into_iter().chain([&policy.0.shared]) {
            self.record_paths(rules, &fields.key_paths.iter().map(Vec::as_slice).collect());
        }
    }

    /// Records a column, or a field in one, of the table that the policy calls `table`.
    pub fn record_column(&mut self, table: &str, keys: &[String]) {
        let policy = self.policy.clone();
        for rules in [table, ANY_TABLE].into_iter().filter_map(|name| policy.0.tables.get(name)) {
            self.record_paths(rules, &BTreeSet::from([keys]));
        }
    }

    fn record_paths(&mut self, rules: &RuleSet, paths: &BTreeSet<&[String]>) {
        self.visited_sections.insert(rules.name.clone());
        for (index, rule) in rules.rules.iter().enumerate().filter(|(_, rule)| is_users_rule(rule))
        {
            let allows_descendants =
                rule.decision.as_ref().is_none_or(|decision| !decision.action.is_leaf_only());
            let selects = |keys: &&[String]| {
                rule.patterns.iter().any(|pattern| is_match(pattern, keys, allows_descendants))
            };
            if paths.iter().any(selects) {
                self.used_rules.insert((rules.name.clone(), index));
            }
        }
    }

    /// Lists what is unused in the shared and route sections.
    pub fn list_unused_route_rules(&self) -> Vec<UnusedRule> {
        let routes = self.policy.0.routes.iter().map(|route| &route.rules);
        self.list_unused(routes.chain([&self.policy.0.shared]))
    }

    /// Lists what is unused in the table sections.
    pub fn list_unused_table_rules(&self) -> Vec<UnusedRule> {
        self.list_unused(self.policy.0.tables.values())
    }

    fn list_unused<'a>(&self, sections: impl Iterator<Item = &'a RuleSet>) -> Vec<UnusedRule> {
        let mut unused = Vec::new();
        for RuleSet { name, rules, .. } in sections.filter(|section| !section.name.is_empty()) {
            if !self.visited_sections.contains(name) {
                unused.push(UnusedRule { section: name.clone(), selector: None });
                continue;
            }
            for (index, rule) in rules.iter().enumerate() {
                if is_users_rule(rule) && !self.used_rules.contains(&(name.clone(), index)) {
                    unused.push(UnusedRule {
                        section: name.clone(),
                        selector: Some(rule.selector.clone()),
                    });
                }
            }
        }
        unused
    }
}

fn is_users_rule(rule: &Rule) -> bool {
    rule.decision.as_ref().is_none_or(|decision| decision.level != Level::Preset)
}
