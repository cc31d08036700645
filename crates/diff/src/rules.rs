//! The configured rules.

use std::borrow::Cow;
use std::sync::Arc;

use shadowtee_capture::TableSchema;
use shadowtee_config::{CompareRule, RuleAction};

use crate::channel::format_table_name;
use crate::comparator::Comparator;

/// Whether all of `text` matches `pattern`, in which `*` matches any text, and `\*` an asterisk.
pub fn matches_pattern(pattern: &str, text: &str) -> bool {
    let Some((prefix, mut pattern)) = split_at_wildcard(pattern) else {
        return unescape_asterisks(pattern) == text;
    };
    let Some(mut text) = text.strip_prefix(&*unescape_asterisks(prefix)) else { return false };
    while let Some((part, rest)) = split_at_wildcard(pattern) {
        let Some((_, later_text)) = text.split_once(&*unescape_asterisks(part)) else {
            return false;
        };
        (pattern, text) = (rest, later_text);
    }
    text.ends_with(&*unescape_asterisks(pattern))
}

/// Returns the pattern that matches only `text`.
pub fn escape_pattern(text: &str) -> String {
    text.replace('*', "\\*")
}

fn split_at_wildcard(pattern: &str) -> Option<(&str, &str)> {
    let (index, _) =
        pattern.match_indices('*').find(|&(index, _)| !pattern[..index].ends_with('\\'))?;
    Some((&pattern[..index], &pattern[index + 1..]))
}

fn unescape_asterisks(part: &str) -> Cow<'_, str> {
    if part.contains('*') { part.replace("\\*", "*").into() } else { part.into() }
}

fn matches_route(rule: &CompareRule, route: &str) -> bool {
    rule.route.as_ref().is_none_or(|pattern| matches_pattern(pattern, route))
}

/// Whether `rule` covers `field` on `route`: its pattern matches the field or an ancestor. The
/// action `unordered` covers only the array that it names. A rule with a `kind` never covers a
/// whole field, so only reports apply it.
pub fn rule_applies(rule: &CompareRule, route: &str, field: &str) -> bool {
    if rule.kind.is_some() || !matches_route(rule, route) {
        return false;
    }
    if rule.action == RuleAction::Unordered {
        return matches_pattern(&rule.field, field);
    }
    let ancestors = field.match_indices(['.', '[', ' ']).map(|(index, _)| &field[..index]);
    ancestors.chain([field]).any(|field| matches_pattern(&rule.field, field))
}

pub(crate) struct Rule {
    pub(crate) name: Arc<str>,
    pub(crate) config: CompareRule,
}

pub(crate) struct Rules(Vec<Rule>);

impl Rules {
    pub(crate) fn new(rules: &[CompareRule]) -> Self {
        let to_rule =
            |rule: &CompareRule| Rule { name: rule.to_string().into(), config: rule.clone() };
        Self(rules.iter().map(to_rule).collect())
    }

    pub(crate) fn list_fields(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|rule| &*rule.config.field)
    }

    /// Whether an array on `route` may be unordered.
    pub(crate) fn has_unordered_array(&self, route: &str) -> bool {
        self.0.iter().any(|rule| {
            rule.config.action == RuleAction::Unordered && matches_route(&rule.config, route)
        })
    }

    /// Returns the first rule with `action` that covers `field` on `route`.
    pub(crate) fn find(&self, action: RuleAction, route: &str, field: &str) -> Option<&Rule> {
        let mut rules = self.0.iter();
        rules.find(|rule| rule.config.action == action && rule_applies(&rule.config, route, field))
    }
}

impl Comparator {
    /// Whether a rule can cover a difference in a row of `table`, on any route.
    pub fn has_table_rule(&self, table: &TableSchema) -> bool {
        self.settings.rules.list_fields().any(|pattern| may_cover_table(pattern, table))
    }
}

fn may_cover_table(pattern: &str, table: &TableSchema) -> bool {
    let name = format_table_name(table);
    // A wildcard can continue with any field in a document.
    let prefix = pattern.split_once('*').map(|parts| parts.0);
    let operations = ["", " insert", " update", " delete", " truncate"];
    operations.iter().any(|operation| matches_pattern(pattern, &format!("{name}{operation}")))
        || table.columns.iter().any(|column| {
            let field = format!("{name}.{}", column.name);
            matches_pattern(pattern, &field)
                || pattern.strip_prefix(&field).is_some_and(|rest| rest.starts_with(['.', '[']))
                || column.type_name.starts_with("json")
                    && prefix.is_some_and(|it| field.starts_with(it))
        })
}

#[cfg(test)]
mod tests {
    use shadowtee_capture::ColumnSchema;

    use super::*;

    #[test]
    fn a_rule_covers_a_table_only_through_one_of_its_fields() {
        let columns = [("status", "text"), ("tags", "jsonb")].map(|(name, type_name)| {
            ColumnSchema { name: name.into(), type_name: type_name.into(), ..Default::default() }
        });
        let (schema, name) = ("public".into(), "dishes".into());
        let table = TableSchema { schema, name, columns: columns.into(), ..Default::default() };
        for pattern in ["dishes", "dishes insert", "*.status", "dishes.tags.hot", "*.hot"] {
            assert!(may_cover_table(pattern, &table), "{pattern}");
        }
        for pattern in ["body.status", "status", "header.*", "orders.*", "dishes.price"] {
            assert!(!may_cover_table(pattern, &table), "{pattern}");
        }
    }

    #[test]
    fn a_star_matches_any_text_but_parts_do_not_overlap() {
        assert!(matches_pattern("*", ""));
        assert!(matches_pattern("body.*.id", "body.a.b.id"));
        assert!(matches_pattern("a*b*c", "abc"));
        assert!(!matches_pattern("ab*ba", "aba"));
        assert!(!matches_pattern("a*b*c", "ac"));
        assert!(!matches_pattern("body.id", "body.id2"));
    }
}
