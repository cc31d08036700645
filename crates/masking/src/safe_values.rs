//! Tests whether a value is what the name of its field promises.

use crate::names::names_people;
use crate::policy::Version;
use crate::sensitivity::{MONEY_WORDS, SafeKind, is_label, is_listed};
use crate::token::{SpanKind, split_spans, split_versioned_spans};
use crate::vocabulary::split_name_words;

/// A number with more decimals can be a coordinate that identifies a building.
const MAX_DECIMAL_COUNT: usize = 3;
/// Amounts with one of these words can have any number of decimals.
const FRACTIONAL_WORDS: &str = "amount balance charged credit discount distance duration factor \
    gross km multiplier net paid pct percent percentage rate rating ratio refund refunded seconds \
    surcharge tax tip total";
/// Amounts with these last words are small integers. Under such a name, any other number is a
/// coordinate or the like.
const ORDINAL_WORDS: &str = "first index last page points position rank";
const MAX_ORDINAL: u64 = 999_999;
/// An offset or a duration in a field that is named like a time. A postcode is longer.
const MAX_DURATION: f64 = 9999.0;
/// From 2001 to 2039, in seconds.
const UNIX_TIMES: std::ops::Range<f64> = 1e9..2.2e9;
const CALENDAR_WORDS: &str = "jan january feb february mar march apr april may jun june jul july \
    aug august sep sept september oct october nov november dec december mon monday tue tuesday wed \
    wednesday thu thursday fri friday sat saturday sun sunday am pm gmt utc z";

/// Whether `text`, which may be a list as in `51.5074,-0.1278`, has a number with more than three
/// decimals. Trailing zeros do not count.
pub fn has_precise_number(text: &str) -> bool {
    split_spans(text).any(|(range, kind)| {
        let decimals = text[range].trim_end_matches('0').split_once('.').map_or("", |it| it.1);
        kind == SpanKind::Decimal && decimals.len() > MAX_DECIMAL_COUNT
    })
}

/// Whether the word before the last of `keys` is one for a person, as in `user_id` or `owners.id`.
pub fn identifies_person(keys: &[impl AsRef<str>]) -> bool {
    let words = Vec::from_iter(keys.iter().flat_map(|key| split_name_words(key.as_ref())));
    matches!(words[..], [.., owner, _] if names_people(owner))
}

fn parse_number(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.is_finite())
}

fn is_amount(name: &str, value: &str) -> bool {
    let words = || split_name_words(name);
    if words().last().is_some_and(|word| is_listed(ORDINAL_WORDS, word)) {
        return value.parse::<i64>().is_ok_and(|number| number.unsigned_abs() <= MAX_ORDINAL);
    }
    let is_fractional = |word| is_listed(MONEY_WORDS, word) || is_listed(FRACTIONAL_WORDS, word);
    parse_number(value).is_some() && (!has_precise_number(value) || words().any(is_fractional))
}

/// Whether `value` is a date, a time of day, a Unix time, or a short or round duration.
pub fn is_time(value: &str) -> bool {
    if let Some(number) = parse_number(value) {
        let is_compact_date = || {
            value.len() == 8
                && value.is_ascii()
                && is_time(&[&value[..4], &value[4..6], &value[6..]].join("-"))
        };
        return [1.0, 1e3, 1e6, 1e9].iter().any(|unit| UNIX_TIMES.contains(&(number / unit)))
            || ((-1.0..=MAX_DURATION).contains(&number) && !has_precise_number(value))
            || (number > 0.0 && number % 600.0 == 0.0)
            || (value.starts_with("20") && is_compact_date());
    }
    // Version 4 has a span for each integer of a date in a local notation.
    let (mut has_time, mut has_year, mut part_count) = (false, false, 0);
    for (range, kind) in split_versioned_spans(value, Version::V4) {
        let (part, rest) = (&value[range.clone()], &value[range.end..]);
        match kind {
            SpanKind::DateTime => has_time = true,
            SpanKind::Integer if part.len() <= 4 => {
                has_year |= matches!(part.parse(), Ok(1900..2100));
                has_time |= matches!(rest.as_bytes(), [b':', b'0'..=b'5', b'0'..=b'9', ..]);
            }
            SpanKind::Word if is_listed(CALENDAR_WORDS, part) => {}
            _ => return value == "infinity" || value == "-infinity",
        }
        part_count += 1;
    }
    has_time || (has_year && part_count > 1)
}

/// Whether `value` is what a field called `name`, which is of `kind`, promises.
pub fn fits_kind(kind: SafeKind, name: &str, value: &str) -> bool {
    match kind {
        SafeKind::Amount => is_amount(name, value),
        SafeKind::Time => is_time(value),
        SafeKind::AmountOrEnum if parse_number(value).is_some() => is_amount(name, value),
        SafeKind::Identifier => !has_precise_number(value),
        _ => is_label(value) && !has_precise_number(value),
    }
}
