//! The policy: which routes exist, and the action on each field and column.

mod automaton;
mod change;
mod compile;
mod cursor;
mod decision;
mod descriptors;
mod file;
mod key_template;
mod known_names;
mod listing;
mod preset;
mod route;
mod selector;
mod value_type;
pub(crate) mod version;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

pub(crate) use automaton::Automaton;
pub use change::PolicyChange;
pub(crate) use cursor::{Cursor, KeyKind, Origin, Step};
use descriptors::{Descriptors, embed_descriptor_sets, remove_descriptor_set};
use file::PolicyFile;
pub(crate) use file::check_result;
pub(crate) use key_template::KeyTemplate;
pub(crate) use known_names::KnownNames;
pub(crate) use route::{PathSegment, RoutePattern};
pub use selector::format_selector;
pub(crate) use selector::{Segment, is_match};
use shadowtee_capture::Request;
use shadowtee_config::{ConfigError, parse_toml};
pub(crate) use value_type::ValueType;
pub(crate) use version::Version;

use crate::signature::Scheme;

/// The name of the section that applies to every table, or to every Redis key.
pub(crate) const ANY_TABLE: &str = "*";

/// What happens to a value. A later variant is stricter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Action {
    /// Unchanged, except for what the detectors find.
    Keep,
    /// Rounded to a grid.
    Generalize,
    /// Masked as the request that follows the URL.
    MaskAsUrl,
    /// Replaced by a token.
    Tokenize,
    /// Replaced by a constant.
    Redact,
}

impl Action {
    /// Whether a rule with this action leaves the fields below the selected one alone.
    pub fn is_leaf_only(self) -> bool {
        self < Self::Tokenize
    }
}

impl std::fmt::Display for Action {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(match self {
            Self::Keep => "keep",
            Self::Generalize => "generalize",
            Self::MaskAsUrl => "mask_as_url",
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
    /// The replacement that `redact_as` gives, or the grid of `generalize`.
    pub constant: Option<String>,
}

#[derive(Clone, Debug)]
pub(crate) struct Rule {
    /// As the file has it.
    pub selector: String,
    pub patterns: Vec<Vec<Segment>>,
    /// `None` is `tokenize_keys`, or an entry of `types`.
    pub decision: Option<Decision>,
    pub value_type: Option<ValueType>,
    /// Whether it is in `keep_sensitive`, so that `policy check` accepts it.
    pub is_reviewed: bool,
}

impl Rule {
    /// Returns the action, unless this is a preset's rule or `tokenize_keys`.
    pub fn get_users_action(&self) -> Option<Action> {
        let decision = self.decision.as_ref().filter(|decision| decision.level != Level::Preset);
        decision.map(|decision| decision.action)
    }
}

/// The rules of one section of the file, with those of the presets that apply to it.
#[derive(Clone, Debug, Default)]
pub(crate) struct RuleSet {
    /// The section's TOML key. Empty for a preset's route.
    pub name: String,
    pub rules: Vec<Rule>,
    pub known_keys: Option<Vec<String>>,
    pub automaton: Arc<Automaton>,
}

#[derive(Debug)]
pub(crate) struct Route {
    pub direction: Direction,
    pub pattern: RoutePattern,
    pub rules: RuleSet,
    /// Whether a preset added it, so that the file has no section with this pattern.
    pub is_derived: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Compiled {
    text: String,
    pub names: Arc<KnownNames>,
    pub known_hosts: Option<Vec<String>>,
    pub shared: RuleSet,
    /// In order of precedence, with the presets' routes last.
    pub routes: Vec<Route>,
    pub tables: BTreeMap<String, RuleSet>,
    /// In order of precedence.
    pub redis_keys: Vec<(KeyTemplate, RuleSet)>,
    /// Whether the route of an inbound GraphQL request ends in `#OPERATION`.
    pub has_operation_routes: bool,
    pub signature_schemes: Vec<Scheme>,
    pub descriptors: Descriptors,
    /// Has no rules.
    pub empty: Arc<Automaton>,
    /// Stands in for the rules of an undeclared route or table.
    pub undeclared: Arc<Automaton>,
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
        Self::compile(Path::new("policy"), version::add_marker(text))
    }

    /// Compiles a [`Policy::text`] that a cluster stored, with the presets and the fingerprint that it had then.
    pub fn parse_stored(text: &str) -> Result<Self, ConfigError> {
        Self::compile(Path::new("policy"), text.into())
    }

    /// Reads and compiles the policy file at `path`, and its descriptor sets.
    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let to_read_error = |source| ConfigError::Read { path: path.into(), source };
        let text = std::fs::read_to_string(path).map_err(to_read_error)?;
        let file: PolicyFile = parse_toml(path, &text)?;
        let text = embed_descriptor_sets(path, &file.descriptor_sets, &text)?;
        Self::compile(path, version::add_marker(&text))
    }

    fn compile(path: &Path, text: String) -> Result<Self, ConfigError> {
        let mut file: PolicyFile = parse_toml(path, version::remove_marker(&text))?;
        let compiled = (file.expand_decisions())
            .and_then(|()| compile::compile_file(&file, &text))
            .map_err(|source| ConfigError::Invalid { path: path.into(), source })?;
        Ok(Self(Arc::new(Compiled { text, ..compiled })))
    }

    /// The text to store: that of the file, with its descriptor sets and the algorithm's version.
    pub fn text(&self) -> &str {
        &self.0.text
    }

    /// Whether this has the rules of `current`, and was activated under an earlier algorithm version.
    pub fn is_earlier_version_of(&self, current: &Self) -> bool {
        self.get_algorithm_version() < current.get_algorithm_version()
            && self.describe_rules() == current.describe_rules()
            && self.0.has_operation_routes == current.0.has_operation_routes
    }

    pub(crate) fn get_algorithm_version(&self) -> Version {
        self.0.names.version
    }

    /// Returns a stored policy's `text` without its encoded descriptor sets and its version.
    pub fn get_readable_text(text: &str) -> &str {
        remove_descriptor_set(version::remove_marker(text))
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
            route.map_or(&self.0.undeclared, |route| &route.rules.automaton),
        )
    }

    /// Lists the rules in a form that ignores comments, order, line endings and header case.
    pub(crate) fn describe_rules(&self) -> Vec<String> {
        let routes = self.0.routes.iter().map(|Route { direction, pattern, rules, .. }| {
            let [method, host] =
                [&pattern.method, &pattern.host].map(|part| part.as_deref().unwrap_or("*"));
            (format!("{direction} {method} {host}{}", pattern.template), rules)
        });
        let shared = [("shared".to_owned(), &self.0.shared)];
        let mut lines = describe_rules(routes.chain(shared).chain(self.list_store_sections()));
        lines.extend(self.0.signature_schemes.iter().map(|scheme| scheme.description.clone()));
        lines.extend(self.0.names.has_strict_keys.then(|| "strict keys".into()));
        lines.extend(self.0.descriptors.digest.map(|digest| format!("descriptors {digest}")));
        lines.extend(
            self.0.known_hosts.as_ref().map(|hosts| format!("hosts {}", sort_names(hosts))),
        );
        lines
    }

    fn list_store_sections(&self) -> impl Iterator<Item = (String, &RuleSet)> {
        let keys =
            self.0.redis_keys.iter().map(|(key, rules)| (format!("redis {}", key.text), rules));
        self.0.tables.iter().map(|(name, rules)| (format!("table {name}"), rules)).chain(keys)
    }
}

fn sort_names(names: &[String]) -> serde_json::Value {
    serde_json::json!(BTreeSet::from_iter(names))
}

fn describe_rules<'a>(sections: impl Iterator<Item = (String, &'a RuleSet)>) -> Vec<String> {
    let mut lines = Vec::new();
    for (name, rule_set) in sections {
        for rule in &rule_set.rules {
            let effect = rule.decision.as_ref().map_or(
                rule.value_type.map_or("keys", ValueType::get_name).into(),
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
        let keys = rule_set.known_keys.as_ref();
        lines.extend(keys.map(|keys| format!("{name} known keys {}", sort_names(keys))));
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
