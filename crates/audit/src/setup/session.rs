//! Chooses the cookie, header or claim that groups a user's requests.

use std::collections::{BTreeMap, BTreeSet};

use shadowtee_capture::{Exchange, Failure, Outcome};
use shadowtee_masking::{Direction, Key, Masker, Policy, split_name_words};

use crate::Sample;

/// Words of keys that stay the same across a user's logins and devices.
const USER_WORDS: &[&str] = &["account", "customer", "sub", "uid", "user"];
/// Last words with which such a key still identifies the user, unlike `user_lang`.
const IDENTIFIER_WORDS: &[&str] = &["email", "guid", "id", "key", "name", "number", "uuid"];
/// Words of keys that last for one login or one browser.
const LOGIN_WORDS: &[&str] = &["auth", "authorization", "sid", "token", "visitor"];
/// Words of values that accompany a session, or that many users share.
const EXCLUDED_WORDS: &[&str] =
    &["agent", "csrf", "csrftoken", "role", "sig", "signature", "type", "xsrf"];
/// A key that fewer requests have leaves most sessions unordered.
const MIN_COVERAGE: f64 = 0.1;
/// A key whose coverage is at least this share of the best competes by its name.
const COMPETITIVE_RATIO: f64 = 0.6;

/// A shorter cookie is a preference, which many users share.
const MIN_COOKIE_LENGTH: usize = 16;

/// The limit of `capture.session_key`.
const MAX_SOURCE_COUNT: usize = 8;

pub struct Choice {
    /// `cookie`, `header` or `jwt_claim`.
    pub kind: &'static str,
    pub name: String,
    pub session_count: usize,
    /// The share of the requests that have the key, and no earlier one.
    pub coverage: f64,
}

/// Returns 2 for the name of a user's key, 1 for that of a login's, and `None` for any other.
fn rank_name(name: &str) -> Option<u8> {
    let words = Vec::from_iter(split_name_words(name).map(str::to_lowercase));
    let has_word = |list: &[&str]| words.iter().any(|word| list.contains(&word.as_str()));
    let is_session = words.iter().any(|word| word.contains("sess"));
    let names_user = words
        .last()
        .is_some_and(|word| USER_WORDS.contains(&&**word) || IDENTIFIER_WORDS.contains(&&**word));
    match () {
        () if has_word(EXCLUDED_WORDS) => None,
        () if has_word(USER_WORDS) && names_user && !is_session => Some(2),
        () => (is_session || has_word(LOGIN_WORDS)).then_some(1),
    }
}

/// The value of each possible source in one exchange, by its kind and name.
type SourceValues = BTreeMap<(&'static str, String), String>;

fn list_sources(masker: &mut Masker, exchange: &Exchange) -> SourceValues {
    let mut values = BTreeMap::new();
    let leaves = masker.list_fields(Direction::Inbound, exchange).unwrap_or_default().leaves;
    let headers = &exchange.request.headers;
    let has_bearer = headers.get("authorization").is_some_and(|it| it.contains(&b'.'));
    for leaf in leaves.into_iter().filter(|leaf| has_bearer && leaf.keys[0] == "claim") {
        if let [_, name] = &leaf.raw_keys[..] {
            values.insert(("jwt_claim", name.clone()), leaf.value);
        }
    }
    for (name, value) in headers.iter() {
        values.insert(("header", name.into()), String::from_utf8_lossy(value).into());
    }
    let cookies = crate::sample::list_cookies(exchange);
    values.extend(cookies.map(|(name, value)| (("cookie", name.to_owned()), value.to_owned())));
    values
}

/// Lists the best source, and then each best one for the requests that have no earlier source.
pub fn choose_session_keys(samples: &[Sample]) -> Vec<Choice> {
    let mut masker = Masker::new(&Key::generate(), &Policy::default());
    let inbound = samples.iter().filter(|sample| sample.direction == Direction::Inbound);
    let mut requests = Vec::from_iter(inbound.map(|it| list_sources(&mut masker, &it.exchange)));
    let (total_count, mut choices) = (requests.len() as f64, Vec::new());
    while let Some(choice) = choose_source(&requests, total_count) {
        // After the first source, a constant would only merge the anonymous users.
        if choices.len() == MAX_SOURCE_COUNT || (choice.session_count == 1 && !choices.is_empty()) {
            break;
        }
        requests.retain(|values| !values.contains_key(&(choice.kind, choice.name.clone())));
        choices.push(choice);
    }
    if let Some(choice) = find_csrf_cookie(samples, &choices) {
        let index = choices.iter().position(|choice| choice.kind == "cookie");
        choices.insert(index.unwrap_or(choices.len()), choice);
        choices.truncate(MAX_SOURCE_COUNT);
    }
    choices
}

/// Finds the CSRF cookie of a form that is submitted before any of `choices` identifies its user, as Django's
/// login is. The form's token is valid only if the form and its submission are replayed in one session.
fn find_csrf_cookie(samples: &[Sample], choices: &[Choice]) -> Option<Choice> {
    let inbound = samples.iter().filter(|sample| sample.direction == Direction::Inbound);
    let exchanges = Vec::from_iter(inbound.map(|sample| &sample.exchange));
    let mut masker = Masker::new(&Key::generate(), &Policy::default());
    let mut submissions = exchanges.iter().filter(|exchange| exchange.request.method == "POST");
    let name = submissions.find_map(|exchange| {
        let outcome = Outcome::Failure(Failure::Reset);
        let request = Exchange { request: exchange.request.clone(), outcome };
        let sources = list_sources(&mut masker, &request);
        let has_key = choices.iter().any(|it| sources.contains_key(&(it.kind, it.name.clone())));
        let mut names = sources.into_keys().filter(|(kind, _)| *kind == "cookie" && !has_key);
        names.find(|(_, name)| name.to_lowercase().contains("srf")).map(|(_, name)| name)
    })?;
    let values = Vec::from_iter(exchanges.iter().filter_map(|exchange| {
        crate::sample::list_cookies(exchange).find(|cookie| cookie.0 == name).map(|cookie| cookie.1)
    }));
    let coverage = values.len() as f64 / exchanges.len() as f64;
    Some(Choice {
        kind: "cookie",
        name,
        session_count: BTreeSet::from_iter(values).len(),
        coverage,
    })
}

fn choose_source(requests: &[SourceValues], total_count: f64) -> Option<Choice> {
    // For each kind and name: the number of requests with it, and its distinct values.
    let mut keys = BTreeMap::<(&str, String), (usize, BTreeSet<&String>)>::new();
    for (key, value) in requests.iter().flatten() {
        let (request_count, distinct_values) = keys.entry(key.clone()).or_default();
        *request_count += 1;
        distinct_values.insert(value);
    }
    let ranked = keys.into_iter().filter_map(|((kind, name), (request_count, values))| {
        let (coverage, session_count) = (request_count as f64 / total_count, values.len());
        // Any cookie that differs between users will do, if none has a telling name.
        let is_other_cookie = kind == "cookie"
            && values.iter().all(|value| value.len() >= MIN_COOKIE_LENGTH)
            && !name.to_lowercase().contains("srf");
        let rank = rank_name(&name).or(is_other_cookie.then_some(0))?;
        // A value that no two requests share groups nothing, and a constant one groups everything.
        let is_grouping = session_count < request_count && (session_count > 1 || kind == "cookie");
        (coverage >= MIN_COVERAGE && is_grouping)
            .then_some((rank, Choice { kind, name, session_count, coverage }))
    });
    let ranked = Vec::from_iter(ranked);
    let named = ranked.iter().filter(|(rank, _)| *rank > 0);
    let best_coverage = named.map(|(_, choice)| choice.coverage).fold(0.0, f64::max);
    let competitive = ranked
        .into_iter()
        .filter(|(_, choice)| choice.coverage >= COMPETITIVE_RATIO * best_coverage);
    let best = competitive.max_by(|(left_rank, left), (right_rank, right)| {
        // A constant is chosen only for a sample with one user.
        let [left_order, right_order] = [
            (left.session_count > 1 && *left_rank > 0, left_rank),
            (right.session_count > 1 && *right_rank > 0, right_rank),
        ];
        left_order.cmp(&right_order).then(left.coverage.total_cmp(&right.coverage))
    });
    best.map(|(_, choice)| choice)
}

/// Returns for each of `exchanges` the index of the first one that long cookies connect with it.
pub fn link_sessions<'a>(exchanges: impl Iterator<Item = &'a Exchange>) -> Vec<usize> {
    let mut first_indexes = BTreeMap::new();
    let link = |(index, exchange)| {
        let cookies = crate::sample::list_cookies(exchange);
        let cookies = Vec::from_iter(cookies.filter(|(_, value)| value.len() >= MIN_COOKIE_LENGTH));
        let known_indexes = cookies.iter().filter_map(|cookie| first_indexes.get(cookie));
        let first_index = known_indexes.min().copied().unwrap_or(index);
        first_indexes.extend(cookies.into_iter().map(|cookie| (cookie, first_index)));
        first_index
    };
    exchanges.enumerate().map(link).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_attribute_of_a_user_is_no_session_key() {
        let names = ["user_lang", "user_verified", "x-customer-id", "sub", "user_session"];
        assert_eq!(names.map(rank_name), [None, None, Some(2), Some(2), Some(1)]);
    }
}
