//! What comparisons and reports need to know about a policy.

use shadowtee_capture::Request;
use shadowtee_grpc::MESSAGE_FIELD;

use super::{
    ANY_TABLE, Action, Cursor, Direction, Level, Policy, Rule, RuleSet, Segment, is_match,
};
use crate::format::protocol::is_verbatim_header;

impl Policy {
    /// Whether a rule keeps the leaf at `keys` of an exchange that starts with `request`.
    pub fn is_kept(&self, direction: Direction, request: &Request, keys: &[&str]) -> bool {
        let root = self.create_cursor(self.find_route(direction, request));
        let leaf = keys.iter().copied().fold(root, Cursor::step);
        match keys {
            ["header", MESSAGE_FIELD] if self.detect_call(request).is_some() => {
                let parent = root.step("header");
                let step =
                    parent.ignore_wildcard_keep(MESSAGE_FIELD, parent.compute_step(MESSAGE_FIELD));
                parent.apply_step(step).get_action() == Action::Keep
            }
            ["header", name] if leaf.is_kept_by_shared_preset() => is_verbatim_header(name),
            _ => leaf.get_action() == Action::Keep,
        }
    }

    /// Whether masking makes the boolean `value` at `keys` false. `exchange` has the direction and the
    /// request of a captured field. Without it, `keys` starts with a column, which no rule is taken to keep.
    pub fn clears_boolean(
        &self,
        exchange: Option<(Direction, &Request)>,
        keys: &[&str],
        value: &str,
    ) -> bool {
        let root = match exchange {
            Some((direction, request)) => self.create_cursor(self.find_route(direction, request)),
            None => Cursor::new(&self.0.empty, &self.0.empty),
        };
        let leaf = keys.iter().copied().fold(root, Cursor::step);
        if value == "1" { leaf.clears_number(value) } else { leaf.clears_booleans() }
    }

    /// Returns the TOML key of the file's section that matches `request`.
    pub fn find_section(&self, direction: Direction, request: &Request) -> Option<&str> {
        Some(&*self.find_route(direction, request)?.rules.name).filter(|name| !name.is_empty())
    }

    /// Lists the routes that the file declares, as a method, which may be `*`, and a template.
    pub fn list_routes(&self, direction: Direction) -> impl Iterator<Item = (&str, &str)> {
        let routes = self
            .0
            .routes
            .iter()
            .filter(move |route| route.direction == direction && !route.is_derived);
        routes
            .map(|route| (route.pattern.method.as_deref().unwrap_or("*"), &*route.pattern.template))
    }

    /// Lists the file's `keep` rules, as the TOML key of a section and the keys of a selector, in
    /// which a wildcard is `*`.
    pub fn list_kept_fields(&self) -> impl Iterator<Item = (&str, Vec<&str>)> {
        self.list_sections().flat_map(|section| {
            let rules = section
                .rules
                .iter()
                .filter(|rule| !rule.is_reviewed && rule.get_users_action() == Some(Action::Keep));
            rules
                .flat_map(|rule| &rule.patterns)
                .map(|pattern| (&*section.name, pattern.iter().map(Segment::as_key).collect()))
        })
    }

    /// Whether a selector or `known_keys` names `key`, which is therefore stored.
    pub fn has_named_key(&self, key: &str) -> bool {
        self.0.names.keys.contains(key)
    }

    /// Lists the entries of the file's `types`, as [`Self::list_kept_fields`] does, each with its type's name.
    pub fn list_typed_fields(&self) -> impl Iterator<Item = ((&str, Vec<&str>), &'static str)> {
        self.list_sections().flat_map(|section| {
            let rules = section.rules.iter().filter_map(|rule| Some((rule, rule.value_type?)));
            rules.flat_map(move |(rule, value_type)| {
                rule.patterns.iter().map(move |pattern| {
                    let keys = pattern.iter().map(Segment::as_key).collect();
                    ((&*section.name, keys), value_type.get_name())
                })
            })
        })
    }

    /// Whether `keep_sensitive` or a preset keeps the field at `keys`, in the section of `request`.
    pub fn is_reviewed(&self, direction: Direction, request: &Request, keys: &[String]) -> bool {
        let route_rules = self.find_route(direction, request).map(|route| &route.rules);
        route_rules.into_iter().chain([&self.0.shared]).any(|rules| rules.is_reviewed(keys))
    }

    /// Whether `keep_sensitive` keeps the column of `table`, or the field in one, at `keys`.
    pub fn is_column_reviewed(&self, table: &str, keys: &[String]) -> bool {
        let mut sections =
            [table, ANY_TABLE].into_iter().filter_map(|name| self.0.tables.get(name));
        sections.any(|rules| rules.is_reviewed(keys))
    }

    fn list_sections(&self) -> impl Iterator<Item = &RuleSet> {
        let routes = self.0.routes.iter().filter(|route| !route.is_derived);
        let redis_keys = self.0.redis_keys.iter().map(|(_, rules)| rules);
        routes
            .map(|route| &route.rules)
            .chain(self.0.tables.values())
            .chain(redis_keys)
            .chain([&self.0.shared])
    }

    /// Lists the file's `tokenize` rules, as the TOML key of a section and a selector.
    pub fn list_tokenized_fields(&self) -> impl Iterator<Item = (&str, &str)> {
        self.list_sections().flat_map(|section| {
            let rules = section.rules.iter();
            let rules = rules.filter(|rule| rule.get_users_action() == Some(Action::Tokenize));
            rules.map(|rule| (&*section.name, &*rule.selector))
        })
    }
}

impl RuleSet {
    fn is_reviewed(&self, keys: &[String]) -> bool {
        let is_presets_keep = |rule: &Rule| {
            let effect = rule.decision.as_ref().map(|decision| (decision.level, decision.action));
            effect == Some((Level::Preset, Action::Keep))
        };
        let rules = self.rules.iter().filter(|rule| rule.is_reviewed || is_presets_keep(rule));
        rules.flat_map(|rule| &rule.patterns).any(|pattern| is_match(pattern, keys, false))
    }
}
