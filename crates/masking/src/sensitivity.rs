//! Judges a field by the names on its path, for the tools that propose and check `keep`.
//!
//! Two questions have separate answers. [`classify_path`] says what is known to be sensitive, and
//! [`find_safe_kind`] what is known to be safe. Most names are neither, and stay tokenized.

use crate::names::{NameClass, classify_name};
use crate::token::{SpanKind, split_spans};
use crate::vocabulary::{
    IDENTITY, NEUTRAL, PEOPLE, PERSONAL, PROTOCOL, SPECIAL_CATEGORY, split_name_words,
};

/// The most words that a compound such as `medicalrecord` joins.
pub(crate) const MAX_WORD_COUNT: usize = 4;
/// Objects whose fields are all about a person's whereabouts or means of contact.
const CONTACT_WORDS: &str = "address contact coordinate geo geolocation";
/// Pairs of ordinary words that name an identity number or a credential together.
const IDENTITY_PAIRS: &[(&str, &str)] = &[
    ("access", "code id key"),
    ("activation", "code key"),
    ("api", "key"),
    ("confirmation", "code"),
    ("document", "number"),
    ("driver", "number"),
    ("government", "id"),
    ("invitation", "code"),
    ("invite", "code"),
    ("personal", "code id number"),
    ("recovery", "code"),
    ("reset", "code id key"),
    ("social", "insurance security"),
    ("tax", "id identifier no number ref reference"),
    ("verification", "code"),
];
const IDENTIFIER_WORDS: &str = "id sku uuid";
/// A number with one of these last words is money or goods, whatever its other words are.
pub(crate) const MONEY_WORDS: &str = "cents cost fee pence price qty quantity stock subtotal";
const AMOUNT_WORDS: &str = "amount attempts available balance bytes capacity captured charged count \
    credit days delay depth discount distance due duration eta factor first gross hand \
    hours index items km last length limit max maximum meters metres millis min minimum minutes \
    month ms multiplier net nights offset order page paid pct percent percentage points \
    position priority quota radius rank rate rating ratio refund refunded remaining reserved \
    retries revision seats sec seconds sequence shipping size skip stars surcharge take tax \
    threshold timeout tip total ttl units version views votes width year";
const ENUM_WORDS: &str = "brand carrier category channel class color colour cuisine currency dir \
    direction discriminator encoding env environment expand format frequency include interval kind \
    lang language layout level locale method mode object op operation order packaging packing \
    period phase plan platform priority processor protocol provider role scope size slot sort \
    stage state status step strategy theme tier timezone type typename tz unit variant version \
    country permission topic view visibility zone";
const ENUM_OR_TEXT_WORDS: &str =
    "action error event option outcome reason resolution result source";
/// `code` alone can be a one-time password or a voucher.
const CODE_OWNERS: &str = "calculator channel checker country currency decline error failure handler \
    lang language locale method product reason response result status tax";
const TIME_WORDS: &str = "after at before created date datetime deadline end ends epoch expiration expires \
    expiry for from modified on since start starts time timestamp ts unix until update updated";
/// Last words that name a time only after another word, as in `valid_from`.
const NEEDS_QUALIFIER_WORDS: &str = "for from on";

/// What a field's names say about it. A later variant is more sensitive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sensitivity {
    /// Nothing.
    Unknown,
    /// Its own name is often that of personal data or free text: `name`, `city`, `note`.
    Doubtful,
    /// It is, or is below, an address, a phone number, an email address or a person's name.
    Personal,
    /// It is, or is below, a credential, an identity number or a date of birth.
    Identity,
    /// It is, or is below, health data, a belief, an origin, a sexual orientation or the like.
    SpecialCategory,
}

/// What the name of a safe field promises about its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SafeKind {
    /// A key of a record.
    Identifier,
    /// A number.
    Amount,
    /// A label.
    Enum,
    /// A label in some services and free text in others, such as `reason`.
    EnumOrText,
    /// A number or a label, such as `size`.
    AmountOrEnum,
    /// The time of an event in the service.
    Time,
    /// Nothing, but every word of the name is neutral.
    Other,
}

pub(crate) fn is_listed(list: &str, word: &str) -> bool {
    let spellings = [Some(word), word.strip_suffix('s'), word.strip_suffix("es")];
    let is_spelling =
        |listed: &str| spellings.iter().flatten().any(|it| listed.eq_ignore_ascii_case(it));
    list.split_ascii_whitespace().any(is_spelling)
}

/// Returns the known words of which `word` consists, as in Django's `medicalrecord`.
pub(crate) fn split_compound(word: &str, max_word_count: usize) -> Option<Vec<&str>> {
    const MIN_WORD_LENGTH: usize = 3;
    const MAX_COMPOUND_LENGTH: usize = 64;
    let lists = [&NEUTRAL, &PERSONAL, &IDENTITY, &SPECIAL_CATEGORY, &PEOPLE, &PROTOCOL];
    let is_known =
        |word: &str| word.len() >= MIN_WORD_LENGTH && lists.iter().any(|list| list.contains(word));
    if is_known(word) {
        return Some(vec![word]);
    }
    (max_word_count > 1 && word.is_ascii() && word.len() <= MAX_COMPOUND_LENGTH).then_some(())?;
    let mut splits = (1..word.len()).map(|index| word.split_at(index)).filter(|it| is_known(it.0));
    splits.find_map(|(first, rest)| {
        Some([vec![first], split_compound(rest, max_word_count - 1)?].concat())
    })
}

fn classify_key(key: &str, previous_word: &str) -> Sensitivity {
    let own_words = split_name_words(key)
        .flat_map(|word| split_compound(word, MAX_WORD_COUNT).unwrap_or(vec![word]));
    let words: Vec<_> = std::iter::once(previous_word).chain(own_words).collect();
    let has_word = |test: &dyn Fn(&str) -> bool| words[1..].iter().any(|word| test(word));
    let is_identity_pair = |pair: &[&str]| {
        IDENTITY_PAIRS.iter().any(|(first, seconds)| {
            first.eq_ignore_ascii_case(pair[0]) && is_listed(seconds, pair[1])
        })
    };
    let name_class = classify_name(key).max(classify_name(&words[1..].join("_")));
    if has_word(&|word| SPECIAL_CATEGORY.contains(word)) {
        Sensitivity::SpecialCategory
    } else if has_word(&|word| IDENTITY.contains(word))
        || words.windows(2).any(is_identity_pair)
        || name_class == NameClass::Secret
    {
        Sensitivity::Identity
    } else if name_class != NameClass::Ordinary || has_word(&|word| is_listed(CONTACT_WORDS, word))
    {
        Sensitivity::Personal
    } else if has_word(&|word| PERSONAL.contains(word)) {
        Sensitivity::Doubtful
    } else {
        Sensitivity::Unknown
    }
}

/// Classifies the field at `keys`, which starts below a root such as `request`, or with a table.
pub fn classify_path(keys: &[impl AsRef<str>]) -> Sensitivity {
    let (mut sensitivity, mut previous_word) = (Sensitivity::Unknown, "");
    for key in keys.iter().map(AsRef::as_ref) {
        if sensitivity == Sensitivity::Doubtful {
            sensitivity = Sensitivity::Unknown;
        }
        sensitivity = sensitivity.max(classify_key(key, previous_word));
        previous_word = split_name_words(key).last().unwrap_or_default();
    }
    sensitivity
}

/// Returns the kind of the field at `keys`, if nothing on its path is sensitive and its own name
/// has only neutral words. `is_known_word` adds the service's own nouns to those.
pub fn find_safe_kind(
    keys: &[impl AsRef<str>],
    is_known_word: impl Fn(&str) -> bool,
) -> Option<SafeKind> {
    let (name, parents) = keys.split_last()?;
    let words: Vec<_> = split_name_words(name.as_ref()).collect();
    let (&last_word, qualifiers) = words.split_last()?;
    let is_identifier = is_listed(IDENTIFIER_WORDS, last_word);
    // `message_id` and `account_id` are keys of records, and `message_type` is a label.
    let is_neutral = |word: &&str| {
        word.len() == 1
            || NEUTRAL.contains(word)
            || (is_identifier && is_known_word(word))
            || is_listed("account card comment message note", word)
    };
    let is_neutral_name = qualifiers.iter().all(is_neutral);
    // The root `response` owns nothing: the code at the top of a body can be a gift card's.
    let has_root = parents.first().is_some_and(|root| root.as_ref() == "response");
    let parent_word = parents[usize::from(has_root)..]
        .last()
        .and_then(|parent| split_name_words(parent.as_ref()).last())
        // An envelope owns nothing either, unlike the qualifier in `result_code`.
        .filter(|word| !is_listed("result", word));
    let owner = qualifiers.last().copied().or(parent_word).unwrap_or_default();
    let kind = match [AMOUNT_WORDS, ENUM_WORDS].map(|list| is_listed(list, last_word)) {
        _ if classify_path(keys) > Sensitivity::Doubtful => return None,
        _ if is_listed(MONEY_WORDS, last_word) => SafeKind::Amount,
        _ if !is_neutral_name => return None,
        _ if is_identifier => SafeKind::Identifier,
        [true, true] => SafeKind::AmountOrEnum,
        [true, false] => SafeKind::Amount,
        [false, true] => SafeKind::Enum,
        _ if is_listed("code", last_word) => {
            is_listed(CODE_OWNERS, owner).then_some(SafeKind::Enum)?
        }
        _ if is_listed(ENUM_OR_TEXT_WORDS, last_word) => SafeKind::EnumOrText,
        _ if qualifiers.is_empty() && is_listed(NEEDS_QUALIFIER_WORDS, last_word) => return None,
        _ if is_listed(TIME_WORDS, last_word) => SafeKind::Time,
        _ if !NEUTRAL.contains(last_word) => return None,
        _ if qualifiers.first().is_some_and(|word| is_listed("date", word)) => SafeKind::Time,
        _ if qualifiers.iter().any(|word| {
            is_listed(MONEY_WORDS, word) || is_listed("amount max min num total", word)
        }) =>
        {
            SafeKind::Amount
        }
        _ => SafeKind::Other,
    };
    Some(kind)
}

/// Whether `value` is like a label, a number, a time or a UUID, and unlike free text or a
/// credential. A token has the same result as its value.
pub fn is_label(value: &str) -> bool {
    const MAX_LABEL_LENGTH: usize = 48;
    const MAX_MIXED_WORD_LENGTH: usize = 15;
    let is_random = |word: &str| {
        word.len() > MAX_MIXED_WORD_LENGTH
            && word.contains(char::is_numeric)
            && word.contains(char::is_alphabetic)
    };
    let is_time = matches!(split_spans(value).next(), Some((range, SpanKind::DateTime)) if range.len() == value.len());
    is_time
        || (value.len() <= MAX_LABEL_LENGTH
            && value.bytes().all(|byte| byte.is_ascii_graphic())
            && !value.split(|symbol: char| !symbol.is_alphanumeric()).any(is_random))
}
