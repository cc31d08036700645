//! What comparisons and reports need to know about a policy.

use shadowtee_capture::Request;

use super::{Action, Cursor, Direction, Level, Policy};

impl Policy {
    /// Whether a rule keeps the leaf at `keys` of an exchange that starts with `request`.
    pub fn is_kept(&self, direction: Direction, request: &Request, keys: &[&str]) -> bool {
        let root = self.create_cursor(self.find_route(direction, request));
        let leaf = keys.iter().copied().fold(root, Cursor::step);
        leaf.get_action() == Action::Keep
    }

    /// Lists the routes that the file declares, as a method, which may be `*`, and a template.
    pub fn list_routes(&self, direction: Direction) -> impl Iterator<Item = (&str, &str)> {
        let routes = self
            .0
            .routes
            .iter()
            .filter(move |route| route.direction == direction && !route.rules.name.is_empty());
        routes
            .map(|route| (route.pattern.method.as_deref().unwrap_or("*"), &*route.pattern.template))
    }

    /// Lists the file's `tokenize` rules, as the TOML key of a section and a selector.
    pub fn list_tokenized_fields(&self) -> impl Iterator<Item = (&str, &str)> {
        let routes = self.0.routes.iter().map(|route| &route.rules);
        routes.chain(self.0.tables.values()).chain([&self.0.shared]).flat_map(|section| {
            let rules = section.rules.iter().filter(|rule| {
                rule.decision.as_ref().is_some_and(|decision| {
                    decision.action == Action::Tokenize && decision.level != Level::Preset
                })
            });
            rules.map(|rule| (&*section.name, &*rule.selector))
        })
    }
}
