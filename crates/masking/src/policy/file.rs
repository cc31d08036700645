//! The schema of a policy file, and its validation into rules.

use std::collections::BTreeMap;

use serde::Deserialize;
use shadowtee_config::InvalidValue;

use super::route::RoutePattern;
use super::selector::{Segment, parse_selector};
use super::{Action, Decision, Level, Rule};

/// The built-in policies. A preset that has routes applies its shared rules only to them.
pub const PRESETS: &[(&str, &str)] = &[
    ("http", include_str!("../../presets/http.toml")),
    ("stripe", include_str!("../../presets/stripe.toml")),
    ("twilio", include_str!("../../presets/twilio.toml")),
];

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PolicyFile {
    pub presets: Vec<String>,
    pub shared: Section,
    pub inbound: BTreeMap<String, Section>,
    pub outbound: BTreeMap<String, Section>,
    pub table: BTreeMap<String, Section>,
    pub signature: BTreeMap<String, toml::Table>,
}

impl Default for PolicyFile {
    fn default() -> Self {
        Self {
            presets: vec!["http".into()],
            shared: Section::default(),
            inbound: BTreeMap::new(),
            outbound: BTreeMap::new(),
            table: BTreeMap::new(),
            signature: BTreeMap::new(),
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Section {
    keep: Vec<String>,
    tokenize: Vec<String>,
    redact: Vec<String>,
    redact_as: BTreeMap<String, String>,
    tokenize_keys: Vec<String>,
}

/// What the selectors of a section may name.
#[derive(Clone, Copy)]
pub enum Scope<'a> {
    Shared,
    Route(&'a RoutePattern),
    Table,
}

impl Section {
    /// Validates the section whose TOML key is `section_name`.
    pub fn parse_rules(
        &self,
        section_name: &str,
        scope: Scope,
        level: Level,
    ) -> Result<Vec<Rule>, InvalidValue> {
        let decide = |action, constant| Some(Decision { level, action, constant });
        let lists = [
            ("keep", &self.keep, decide(Action::Keep, None)),
            ("tokenize", &self.tokenize, decide(Action::Tokenize, None)),
            ("redact", &self.redact, decide(Action::Redact, None)),
            ("tokenize_keys", &self.tokenize_keys, None),
        ];
        let listed = lists.iter().flat_map(|(name, selectors, decision)| {
            selectors.iter().map(|selector| (*name, selector, decision.clone()))
        });
        let constants = self.redact_as.iter().map(|(selector, constant)| {
            ("redact_as", selector, decide(Action::Redact, Some(constant.clone())))
        });
        let mut rules = Vec::<Rule>::new();
        for (list_name, selector, decision) in listed.chain(constants) {
            let key = format!("{section_name}.{list_name}");
            let patterns = parse_patterns(selector, scope, list_name == "keep");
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
            rules.push(Rule { selector: selector.clone(), patterns, decision });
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
        return Err("`keep` must name leaves, so that a field added later is masked");
    }
    if matches!(scope, Scope::Table) {
        return Ok(vec![segments]);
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
