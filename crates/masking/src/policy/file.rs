//! The schema of a policy file, and its validation into rules.

use std::collections::BTreeMap;

use serde::Deserialize;
use shadowtee_config::InvalidValue;

use super::decision::{DecisionTable, ListName};
use super::known_names::get_key_shape;
use super::route::RoutePattern;
use super::selector::{Segment, parse_selector};
use super::{Action, Decision, KeyTemplate, KnownNames, Level, Rule, ValueType};
use crate::generalize::Grid;

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyFile {
    pub presets: Vec<String>,
    /// The hosts of each provider preset, in place of the provider's own.
    pub preset_hosts: BTreeMap<String, Vec<String>>,
    pub known_hosts: Option<Vec<String>>,
    /// Makes `known_keys` apply to every route and table, and to common words and numbers. It is off because an
    /// existing list need not have those; drafts turn it on. See `journal/declared-types.md`.
    pub strict_keys: bool,
    /// Off because it renames the routes that rules and the gate select. See `journal/codecs.md`.
    pub graphql_operation_routes: bool,
    /// Paths of `FileDescriptorSet` files, relative to the policy file.
    pub descriptor_sets: Vec<String>,
    pub decision: BTreeMap<String, DecisionTable>,
    pub shared: Section,
    pub inbound: BTreeMap<String, Section>,
    pub outbound: BTreeMap<String, Section>,
    pub table: BTreeMap<String, Section>,
    pub redis: BTreeMap<String, Section>,
    pub signature: BTreeMap<String, toml::Table>,
}

impl Default for PolicyFile {
    fn default() -> Self {
        Self {
            presets: vec!["http".into()],
            preset_hosts: BTreeMap::new(),
            known_hosts: None,
            strict_keys: false,
            graphql_operation_routes: false,
            descriptor_sets: Vec::new(),
            decision: BTreeMap::new(),
            shared: Section::default(),
            inbound: BTreeMap::new(),
            outbound: BTreeMap::new(),
            table: BTreeMap::new(),
            redis: BTreeMap::new(),
            signature: BTreeMap::new(),
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Section {
    keep: Vec<String>,
    keep_sensitive: Vec<String>,
    generalize: BTreeMap<String, f64>,
    mask_as_url: Vec<String>,
    tokenize: Vec<String>,
    redact: Vec<String>,
    redact_as: BTreeMap<String, String>,
    tokenize_keys: Vec<String>,
    types: BTreeMap<ValueType, Vec<String>>,
    pub known_keys: Option<Vec<String>>,
}

impl PolicyFile {
    /// Collects the keys and hosts that the file names. Invalid ones are reported later.
    pub fn collect_names(&self) -> KnownNames {
        let mut names = KnownNames {
            has_host_list: self.known_hosts.is_some(),
            has_strict_keys: self.strict_keys,
            ..KnownNames::default()
        };
        let hosts = self.known_hosts.iter().chain(self.preset_hosts.values()).flatten();
        hosts.for_each(|host| names.add_host(host));
        let routes = || self.inbound.iter().chain(&self.outbound);
        for pattern in routes().filter_map(|(text, _)| RoutePattern::parse(text).ok()) {
            // A wildcard's subdomains can be customers'.
            pattern.host.iter().for_each(|host| names.add_host(host.trim_start_matches("*.")));
            let literals = pattern.template.split(['{', '}']).step_by(2);
            let words = literals.flat_map(|text| text.split(|it: char| !it.is_alphanumeric()));
            names.path_words.extend(words.map(str::to_lowercase));
        }
        let sections = routes().map(|(_, section)| section).chain(self.table.values());
        for section in sections.chain(self.redis.values()).chain([&self.shared]) {
            let selectors = section.list_entries(Level::Shared).into_iter().map(|entry| entry.1);
            let selectors = selectors.chain(section.types.values().flatten());
            let segments =
                selectors.flat_map(|selector| parse_selector(selector).unwrap_or_default());
            names.keys.extend(segments.filter_map(|segment| match segment {
                Segment::Key(key) => Some(key),
                _ => None,
            }));
            names.keys.extend(section.known_keys.iter().flatten().cloned());
        }
        let numbered_keys = names.keys.iter().filter(|key| key.contains(char::is_alphabetic));
        names.key_shapes = numbered_keys.filter_map(|key| get_key_shape(key)).collect();
        names
    }
}

/// What the selectors of a section may name.
#[derive(Clone, Copy)]
pub enum Scope<'a> {
    Shared,
    Route(&'a RoutePattern),
    Table,
    /// Without a template, it applies to every key.
    RedisKey(Option<&'a KeyTemplate>),
}

impl Section {
    pub fn get_list(&mut self, name: ListName) -> &mut Vec<String> {
        match name {
            ListName::Keep => &mut self.keep,
            ListName::KeepSensitive => &mut self.keep_sensitive,
            ListName::Tokenize => &mut self.tokenize,
            ListName::Redact => &mut self.redact,
        }
    }

    pub fn has_action_for(&self, selector: &str) -> bool {
        let entries = self.list_entries(Level::Specific);
        entries.iter().any(|(_, other, decision)| *other == selector && decision.is_some())
    }

    /// Lists each selector, after the name of its list and before its effect.
    fn list_entries(&self, level: Level) -> Vec<(&'static str, &String, Option<Decision>)> {
        let decide = |action, constant| Some(Decision { level, action, constant });
        let lists = [
            ("keep", &self.keep, decide(Action::Keep, None)),
            ("keep_sensitive", &self.keep_sensitive, decide(Action::Keep, None)),
            ("mask_as_url", &self.mask_as_url, decide(Action::MaskAsUrl, None)),
            ("tokenize", &self.tokenize, decide(Action::Tokenize, None)),
            ("redact", &self.redact, decide(Action::Redact, None)),
            ("tokenize_keys", &self.tokenize_keys, None),
        ];
        let listed = lists.iter().flat_map(|&(name, selectors, ref decision)| {
            selectors.iter().map(move |selector| (name, selector, decision.clone()))
        });
        let constants = self.redact_as.iter().map(|(selector, constant)| {
            ("redact_as", selector, decide(Action::Redact, Some(constant.clone())))
        });
        let grids = self.generalize.iter().map(|(selector, step)| {
            ("generalize", selector, decide(Action::Generalize, Some(step.to_string())))
        });
        listed.chain(constants).chain(grids).collect()
    }

    /// Validates the section whose TOML key is `section_name`.
    pub fn parse_rules(
        &self,
        section_name: &str,
        scope: Scope,
        level: Level,
    ) -> Result<Vec<Rule>, InvalidValue> {
        for (selector, step) in &self.generalize {
            InvalidValue::check(
                Grid::parse(&step.to_string()).is_some(),
                format_args!("{section_name}.generalize.\"{selector}\""),
                step,
                "the grid must be a number from 1e-9 to 1e15, such as 0.01",
            )?;
        }
        let mut rules = Vec::<Rule>::new();
        for (list_name, selector, decision) in self.list_entries(level) {
            let key = format!("{section_name}.{list_name}");
            let is_keep = decision.as_ref().is_some_and(|rule| rule.action.is_leaf_only());
            let patterns = parse_patterns(selector, scope, is_keep);
            let patterns = check_result(patterns, &key, selector)?;
            let conflicts = |other: &Rule| {
                other.patterns == patterns
                    && other.decision != decision
                    && other.decision.is_some()
                    && decision.is_some()
            };
            InvalidValue::check(
                !rules.iter().any(conflicts),
                &key,
                selector,
                "another list of this section has the same selector",
            )?;
            let is_reviewed = list_name == "keep_sensitive";
            rules.push(Rule {
                selector: selector.clone(),
                patterns,
                decision,
                value_type: None,
                is_reviewed,
            });
        }
        for (&value_type, selectors) in &self.types {
            let key = format!("{section_name}.types.{}", value_type.get_name());
            for selector in selectors {
                let patterns =
                    check_result(parse_patterns(selector, scope, false), &key, selector)?;
                let (selector, value_type) = (selector.clone(), Some(value_type));
                rules.push(Rule {
                    selector,
                    patterns,
                    decision: None,
                    value_type,
                    is_reviewed: false,
                });
            }
        }
        Ok(rules)
    }
}

/// Converts the requirement in a failed `result` into an error about `key` and `value`.
pub fn check_result<T>(result: Result<T, &str>, key: &str, value: &str) -> Result<T, InvalidValue> {
    result.map_err(|requirement| {
        InvalidValue::check(false, key, value, requirement).expect_err("the condition is false")
    })
}

/// Returns the key paths that `selector` stands for: two for `body`, and otherwise one.
fn parse_patterns(
    selector: &str,
    scope: Scope,
    is_keep: bool,
) -> Result<Vec<Vec<Segment>>, &'static str> {
    let mut segments = parse_selector(selector)?;
    if is_keep && segments.last() == Some(&Segment::AnyDepth) {
        return Err(
            "`keep`, `generalize` and `mask_as_url` must name leaves, so that a field added later is masked",
        );
    }
    if matches!(scope, Scope::Table) {
        return Ok(vec![segments]);
    }
    if let Scope::RedisKey(template) = scope {
        return match Vec::from_iter(segments.iter().map(Segment::as_key))[..] {
            ["key", name] if template.is_some_and(|it| name != "*" && !it.has_parameter(name)) => {
                Err("the key's template has no such parameter")
            }
            ["key", _] | ["value", ..] | ["score"] => Ok(vec![segments]),
            _ => Err("a selector must be key.PARAMETER, value, value.FIELD or score"),
        };
    }
    const ROOTS: &str =
        "a selector must start with path, query, header, cookie, claim, request, response or body";
    let [Segment::Key(root), rest @ ..] = &mut segments[..] else {
        return Err(ROOTS);
    };
    match (root.as_str(), rest, scope) {
        ("body", rest, _) => {
            let prepend = |root: &str| [&[Segment::Key(root.into())], &*rest].concat();
            return Ok(vec![prepend("request"), prepend("response")]);
        }
        ("claim", _, Scope::Route(_)) => {
            return Err("claims belong in [shared], because a JWT has one token on every route");
        }
        ("path" | "query" | "header" | "cookie" | "claim", [], _) if is_keep => {
            return Err("`keep` must name a field, as in `query.page`");
        }
        ("path", [Segment::Key(name), ..], Scope::Route(route)) if !route.has_parameter(name) => {
            return Err("the route's template has no such parameter");
        }
        ("header", [Segment::Key(name), ..], _) => name.make_ascii_lowercase(),
        ("path" | "query" | "header" | "cookie" | "claim" | "request" | "response", ..) => {}
        _ => return Err(ROOTS),
    }
    Ok(vec![segments])
}
