//! Judges the route or the table that a field belongs to. Its name counts as a key above the field.

use crate::names::names_people;
use crate::sensitivity::{Sensitivity, classify_path, is_listed};
use crate::vocabulary::{NEUTRAL, PROTOCOL, split_name_words};

/// A shorter sensitive word starts or ends other words by chance.
const MIN_AFFIX_LENGTH: usize = 6;
/// What remains of a word that only starts like a sensitive one, such as `secretary`, is shorter.
const MIN_REST_LENGTH: usize = 4;

/// Last segments of routes that issue a credential, without punctuation.
const LOGIN_SEGMENTS: &str = "auth authenticate authorize login magiclink passwordreset signin";
/// With one of these words in a route, `health` is a person's.
const HEALTH_OWNER_WORDS: &str = "account me my profile record";
/// Under these names a total is itself the sensitive value, unlike under the name of a credential.
const INCOME_STEMS: &[&str] = &["income", "salar", "taxpayer", "wage"];

/// Returns what the last or any earlier of `names` says about the fields below them.
fn classify_names(names: &[&str]) -> Sensitivity {
    let is_about_income =
        |name: &&str| INCOME_STEMS.iter().any(|stem| name.to_lowercase().contains(stem));
    match classify_path(names) {
        Sensitivity::Doubtful => Sensitivity::Unknown,
        Sensitivity::Identity if names.iter().any(is_about_income) => Sensitivity::SpecialCategory,
        sensitivity => sensitivity,
    }
}

/// Classifies the literal segments of the path `template`.
pub fn classify_route(template: &str) -> Sensitivity {
    let mut segments =
        Vec::from_iter(template.split('/').filter(|it| !it.is_empty() && !it.contains('{')));
    let is_about_service = |word: &str| {
        !names_people(word)
            && !is_listed(HEALTH_OWNER_WORDS, word)
            && (NEUTRAL.contains(word)
                || PROTOCOL.contains(word)
                || ["v", "actuator", "health", "healthcheck"].contains(&word))
    };
    // `/api/health` is the health of the service, and `/mobile/orders` is no phone number.
    if !template.contains('{') && split_name_words(template).all(is_about_service) {
        segments.retain(|segment| !segment.contains("health"));
    }
    let last_segment = segments.pop();
    segments.retain(|segment| *segment != "mobile");
    segments.extend(last_segment);
    let is_login =
        last_segment.is_some_and(|it| is_listed(LOGIN_SEGMENTS, &it.replace(['-', '_'], "")));
    classify_names(&segments).max(if is_login {
        Sensitivity::Identity
    } else {
        Sensitivity::Unknown
    })
}

/// Classifies the table that the policy calls `name`, with its schema. Frameworks join the words of
/// a model's name, so a word that starts or ends with a sensitive one counts too.
pub fn classify_table(name: &str) -> Sensitivity {
    let words = split_name_words(name).filter(|word| word.is_ascii() && !NEUTRAL.contains(word));
    let affixes = words.flat_map(|word| {
        let lengths = MIN_AFFIX_LENGTH..=word.len().saturating_sub(MIN_REST_LENGTH);
        lengths.flat_map(|length| [&word[..length], &word[word.len() - length..]])
    });
    let by_words = classify_names(&Vec::from_iter(name.split(['.', ':'])));
    affixes.map(|affix| classify_names(&[affix])).fold(by_words, Sensitivity::max)
}

/// Classifies the route or table of the policy's section whose TOML key is `section`.
pub fn classify_section(section: &str) -> Sensitivity {
    match section.split_once('.') {
        Some(("table", name)) => classify_table(name.trim_matches(['"', '\''])),
        Some(("inbound" | "outbound", route)) => {
            classify_route(route.trim_matches(['"', '\'']).split_once('/').map_or("", |it| it.1))
        }
        _ => Sensitivity::Unknown,
    }
}
