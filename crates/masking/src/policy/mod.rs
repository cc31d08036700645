//! The policy: which routes exist, and the action on each field and column.

mod automaton;
mod cursor;
mod file;
mod listing;
mod route;
mod selector;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

pub(crate) use automaton::Automaton;
pub(crate) use cursor::{Cursor, KeyKind, Origin, Step};
pub(crate) use file::check_result;
use file::{PRESETS, PolicyFile, Scope};
pub(crate) use route::{PathSegment, RoutePattern};
pub use selector::format_selector;
pub(crate) use selector::{Segment, is_match};
use shadowtee_capture::Request;
use shadowtee_config::{ConfigError, InvalidValue, parse_toml};

use crate::signature::{Scheme, compile_schemes};

/// The name of the table section that applies to every table.
pub(crate) const ANY_TABLE: &str = "*";

/// What happens to a value. A later variant is stricter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Action {
    /// Unchanged, except for what the detectors find.
    Keep,
    /// Replaced by a token.
    Tokenize,
    /// Replaced by a constant.
    Redact,
}

impl std::fmt::Display for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(match self {
            Self::Keep => "keep",
            Self::Tokenize => "tokenize",
            Self::Redact => "redact",
        })
    }
}

/// Which way a request travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    /// From a user to the service.
    Inbound,
    /// From the service to a dependency.
    Outbound,
}

impl std::fmt::Display for Direction {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(if *self == Self::Inbound { "inbound" } else { "outbound" })
    }
}

/// Where a rule was written. A later variant wins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Level {
    Preset,
    Shared,
    Specific,
}

/// The effect of a rule. The greatest of a field's decisions applies.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Decision {
    pub level: Level,
    pub action: Action,
    /// The replacement that `redact_as` gives.
    pub constant: Option<String>,
}

#[derive(Clone, Debug)]
pub(crate) struct Rule {
    /// As the file has it.
    pub selector: String,
    pub patterns: Vec<Vec<Segment>>,
    /// `None` is `tokenize_keys`.
    pub decision: Option<Decision>,
}

/// The rules of one section of the file, with those of the presets that apply to it.
#[derive(Clone, Debug, Default)]
pub(crate) struct RuleSet {
    /// The section's TOML key. Empty for a preset's route.
    pub name: String,
    pub rules: Vec<Rule>,
    pub automaton: Arc<Automaton>,
}

#[derive(Debug)]
pub(crate) struct Route {
    pub direction: Direction,
    pub pattern: RoutePattern,
    pub rules: RuleSet,
}

#[derive(Debug, Default)]
pub(crate) struct Compiled {
    text: String,
    pub shared: RuleSet,
    /// In order of precedence, with the presets' routes last.
    pub routes: Vec<Route>,
    pub tables: BTreeMap<String, RuleSet>,
    pub signature_schemes: Vec<Scheme>,
    /// Stands in for the rules of an undeclared route or table.
    pub empty: Arc<Automaton>,
}

/// A compiled policy. Cloning is cheap. The default has the `http` preset and no route.
#[derive(Clone, Debug)]
pub struct Policy(pub(crate) Arc<Compiled>);

impl Default for Policy {
    fn default() -> Self {
        Self::parse("").expect("the presets are valid")
    }
}

impl Policy {
    /// Compiles the text of a policy file.
    pub fn parse(text: &str) -> Result<Self, ConfigError> {
        Self::compile(Path::new("policy"), text)
    }

    /// Reads and compiles the policy file at `path`.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let to_read_error = |source| ConfigError::Read { path: path.into(), source };
        Self::compile(path, &std::fs::read_to_string(path).map_err(to_read_error)?)
    }

    fn compile(path: &Path, text: &str) -> Result<Self, ConfigError> {
        let compiled = compile_file(&parse_toml(path, text)?)
            .map_err(|source| ConfigError::Invalid { path: path.into(), source })?;
        Ok(Self(Arc::new(Compiled { text: text.into(), ..compiled })))
    }

    /// The text that the policy was compiled from.
    pub fn text(&self) -> &str {
        &self.0.text
    }

    /// Returns the template that `Capture::route` has for `request`: the declared one, or `/{}/{}`.
    pub fn get_route_template(&self, direction: Direction, request: &Request) -> String {
        get_template(self.find_route(direction, request), request)
    }

    /// Whether a route matches `request`.
    pub fn is_declared(&self, direction: Direction, request: &Request) -> bool {
        self.find_route(direction, request).is_some()
    }

    pub(crate) fn find_route(&self, direction: Direction, request: &Request) -> Option<&Route> {
        let mut routes = self.0.routes.iter();
        routes.find(|route| route.direction == direction && route.pattern.matches_request(request))
    }

    /// Returns the cursor at the root of an exchange on `route`.
    pub(crate) fn create_cursor<'a>(&'a self, route: Option<&'a Route>) -> Cursor<'a> {
        Cursor::new(
            &self.0.shared.automaton,
            route.map_or(&self.0.empty, |route| &route.rules.automaton),
        )
    }

    /// Lists the rules in a form that ignores comments, order, line endings and header case.
    pub(crate) fn describe_rules(&self) -> Vec<String> {
        let routes = self.0.routes.iter().map(|Route { direction, pattern, rules }| {
            let [method, host] =
                [&pattern.method, &pattern.host].map(|part| part.as_deref().unwrap_or("*"));
            (format!("{direction} {method} {host}{}", pattern.template), rules)
        });
        let shared = [("shared".to_owned(), &self.0.shared)];
        let mut lines = describe_rules(routes.chain(shared).chain(self.list_table_sections()));
        lines.extend(self.0.signature_schemes.iter().map(|scheme| scheme.description.clone()));
        lines
    }

    fn list_table_sections(&self) -> impl Iterator<Item = (String, &RuleSet)> {
        self.0.tables.iter().map(|(name, rules)| (format!("table {name}"), rules))
    }
}

fn describe_rules<'a>(sections: impl Iterator<Item = (String, &'a RuleSet)>) -> Vec<String> {
    let mut lines = Vec::new();
    for (name, rule_set) in sections {
        for rule in &rule_set.rules {
            let effect = rule.decision.as_ref().map_or(
                "keys".into(),
                |Decision { level, action, constant }| {
                    format!("{} {action} {}", *level as u8, serde_json::json!(constant))
                },
            );
            for pattern in &rule.patterns {
                let keys = pattern.iter().map(|segment| match segment {
                    Segment::Key(key) => serde_json::json!(key),
                    Segment::AnyKey => serde_json::json!(1),
                    Segment::AnyDepth => serde_json::json!(2),
                });
                lines.push(format!("{name} {effect} {}", serde_json::Value::from_iter(keys)));
            }
        }
        lines.push(name);
    }
    lines.sort();
    lines.dedup();
    lines
}

pub(crate) fn get_template(route: Option<&Route>, request: &Request) -> String {
    const MAX_SEGMENT_COUNT: usize = 16;
    match route {
        Some(route) => route.pattern.template.clone(),
        None if request.path() == "/" => "/".into(),
        None => "/{}".repeat(request.path().matches('/').count().clamp(1, MAX_SEGMENT_COUNT)),
    }
}

fn compile_file(file: &PolicyFile) -> Result<Compiled, InvalidValue> {
    let mut shared_rules = file.shared.parse_rules("shared", Scope::Shared, Level::Shared)?;
    let mut preset_routes = Vec::new();
    for name in &file.presets {
        let preset = PRESETS.iter().find(|preset| preset.0 == name);
        let (_, text) =
            check_result(preset.ok_or("the presets are http, stripe and twilio"), "presets", name)?;
        let preset: PolicyFile = parse_toml(Path::new(name), text).expect("the presets are valid");
        let rules = preset.shared.parse_rules(name, Scope::Shared, Level::Preset)?;
        if preset.outbound.is_empty() {
            shared_rules.extend(rules);
            continue;
        }
        let rules = compile_rules(String::new(), rules)?;
        for text in preset.outbound.keys() {
            let pattern = check_result(RoutePattern::parse(text), name, text)?;
            preset_routes.push(Route {
                direction: Direction::Outbound,
                pattern,
                rules: rules.clone(),
            });
        }
    }
    preset_routes.sort_by_cached_key(|route| route.pattern.get_precedence());

    let mut routes = BTreeMap::new();
    for (direction, sections) in
        [(Direction::Inbound, &file.inbound), (Direction::Outbound, &file.outbound)]
    {
        for (text, section) in sections {
            let name = format!("{direction}.\"{text}\"");
            let pattern = check_result(RoutePattern::parse(text), &direction.to_string(), text)?;
            let mut rules = section.parse_rules(&name, Scope::Route(&pattern), Level::Specific)?;
            let preset_route = preset_routes.iter().find(|route| {
                route.direction == direction && route.pattern.matches_path(&pattern.template)
            });
            rules.extend(preset_route.iter().flat_map(|route| route.rules.rules.clone()));
            let precedence = (direction, pattern.get_precedence());
            let route = Route { direction, pattern, rules: compile_rules(name, rules)? };
            if let Some(other) = routes.insert(precedence, route) {
                let requirement = format!("[{}] matches the same requests", other.rules.name);
                InvalidValue::check(false, direction, text, requirement)?;
            }
        }
    }

    let mut tables = BTreeMap::new();
    for (table, section) in &file.table {
        let name = format!("table.\"{table}\"");
        let level = if table == ANY_TABLE { Level::Shared } else { Level::Specific };
        let rules = section.parse_rules(&name, Scope::Table, level)?;
        let is_unambiguous = !file.table.contains_key(&format!("public.{table}"));
        InvalidValue::check(
            is_unambiguous,
            "table",
            table,
            format!("`public.{table}` is the same table"),
        )?;
        tables.insert(table.trim_start_matches("public.").to_owned(), compile_rules(name, rules)?);
    }
    Ok(Compiled {
        shared: compile_rules("shared".into(), shared_rules)?,
        routes: routes.into_values().chain(preset_routes).collect(),
        tables,
        signature_schemes: compile_schemes(&file.signature)?,
        ..Compiled::default()
    })
}

fn compile_rules(name: String, rules: Vec<Rule>) -> Result<RuleSet, InvalidValue> {
    let automaton = Automaton::compile(&rules).ok_or("it has too many overlapping wildcards");
    let automaton = check_result(automaton, &name, &format!("{} rules", rules.len()))?;
    Ok(RuleSet { name, rules, automaton: automaton.into() })
}
