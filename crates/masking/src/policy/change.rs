//! Decides whether a change of the policy affects a call that was masked before it.

use std::collections::BTreeSet;

use shadowtee_capture::Capture;

use super::{Direction, PathSegment, Policy, Route, RoutePattern, describe_rules};
use crate::Masker;

/// What differs between two policies, as far as it can affect an outbound call.
pub struct PolicyChange {
    /// The outbound routes that only one policy has, or whose rules differ.
    routes: Vec<RoutePattern>,
    /// The keys and words of hosts that only one policy names, as the earlier one masks them if the
    /// later one masks them otherwise.
    words: Vec<String>,
}

impl PolicyChange {
    /// Compares the policies of two maskers with the same key. Returns `None` if the change can affect
    /// every call.
    pub fn compute(earlier: &Masker, later: &Masker) -> Option<Self> {
        let policies = [earlier.policy(), later.policy()];
        let [old_rules, new_rules] =
            policies.map(|policy| (policy.get_algorithm_version(), describe_common_rules(policy)));
        if old_rules != new_rules {
            return None;
        }
        let [old_routes, new_routes] = policies
            .map(|policy| BTreeSet::from_iter(list_outbound_routes(policy).map(describe_route)));
        let routes = policies.into_iter().flat_map(list_outbound_routes).filter(|route| {
            let description = describe_route(route);
            old_routes.contains(&description) != new_routes.contains(&description)
        });
        let [old_names, new_names] = policies.map(list_names);
        let removed_names = old_names.difference(&new_names).map(|(_, name)| name.to_string());
        let tokens = new_names.difference(&old_names).map(|(_, name)| earlier.tokenize_text(name));
        Some(Self {
            routes: routes.map(|route| route.pattern.clone()).collect(),
            words: removed_names.chain(tokens).map(|word| word.to_ascii_lowercase()).collect(),
        })
    }

    /// Whether the later policy may mask `call` otherwise than the earlier one did.
    pub fn affects_call(&self, call: &Capture) -> bool {
        let (request, response) =
            (&call.exchange.request, call.exchange.outcome.received_response());
        let headers = response.into_iter().flat_map(|it| [&it.headers, &it.trailers]);
        let fields = headers.chain([&request.headers]).flat_map(|headers| headers.iter());
        let mut parts = (fields.flat_map(|(name, value)| [name.as_bytes(), value]))
            .chain([request.authority.as_bytes(), request.target.as_bytes(), &request.body])
            .chain(response.map(|response| &*response.body));
        let has_changed_word = |part: &[u8]| {
            let text = part.to_ascii_lowercase();
            self.words.iter().any(|word| contains_word(&text, word))
        };
        self.routes.iter().any(|route| may_match_call(route, call))
            || !self.words.is_empty() && parts.any(has_changed_word)
    }
}

/// Lists the rules that apply to every call.
fn describe_common_rules(policy: &Policy) -> Vec<String> {
    let mut lines = policy.describe_rules();
    lines.retain(|line| {
        !matches!(line.split(' ').next(), Some("inbound" | "outbound" | "table" | "redis"))
    });
    lines
}

fn list_outbound_routes(policy: &Policy) -> impl Iterator<Item = &Route> {
    policy.0.routes.iter().filter(|route| route.direction == Direction::Outbound)
}

fn describe_route(Route { pattern, rules, .. }: &Route) -> Vec<String> {
    let name = format!("{:?} {:?} {}", pattern.method, pattern.host, pattern.template);
    describe_rules([(name, rules)].into_iter())
}

/// Lists what any section of `policy` makes a known name in all others, each with its kind.
fn list_names(policy: &Policy) -> BTreeSet<(&str, &str)> {
    let names = &policy.0.names;
    let keys = names.keys.iter().map(|key| ("key", key.as_str()));
    let path_words = names.path_words.iter().map(|word| ("path", word.as_str()));
    let labels = names.hosts.iter().flat_map(|host| {
        let labels = host.rsplit(['.', '-', '_']).skip(usize::from(host.contains('.')));
        labels.filter(|label| *label != "*").map(move |label| (host.as_str(), label))
    });
    keys.chain(path_words).chain(labels).filter(|(_, name)| !name.is_empty()).collect()
}

/// Whether `pattern` can match the unmasked form of `call`. Only the literal segments of its template are
/// certain, since its host and its parameters may be tokens.
fn may_match_call(pattern: &RoutePattern, call: &Capture) -> bool {
    let segments =
        Vec::from_iter(call.route.split('/').skip(1).map(|it| PathSegment::parse(it).into_owned()));
    let has_rest =
        segments.iter().chain(&pattern.segments).any(|it| matches!(it, PathSegment::Rest(_)));
    pattern.matches_method(&call.exchange.request.method)
        && (has_rest || segments.len() == pattern.segments.len())
        && segments.iter().zip(&pattern.segments).all(|pair| match pair {
            (PathSegment::Literal(left), PathSegment::Literal(right)) => left == right,
            _ => true,
        })
}

/// Whether `text` has `word` without an adjacent letter or digit, except that of a percent escape.
fn contains_word(text: &[u8], word: &str) -> bool {
    memchr::memmem::find_iter(text, word).any(|start| {
        let (before, after) = (&text[..start], &text[start + word.len()..]);
        (matches!(before, [.., b'%', _, _])
            || !before.last().is_some_and(u8::is_ascii_alphanumeric))
            && !after.first().is_some_and(u8::is_ascii_alphanumeric)
    })
}
