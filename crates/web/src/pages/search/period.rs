//! Parses the times of the search form.

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use shadowtee_capture::Timestamp;
use time::format_description::well_known::Iso8601;
use time::{OffsetDateTime, PrimitiveDateTime};

/// Returns the timestamps that `text` stands for: a minute, a second, or a fraction of at least the
/// millisecond that pages show. `text` is ISO 8601 or as the sign-off prints it, and in UTC unless it has an offset.
pub(super) fn parse_period(text: &str) -> Option<RangeInclusive<Timestamp>> {
    let text = text.to_ascii_uppercase().replacen(' ', "T", 1).replace(' ', "").replace("UTC", "Z");
    let parse_utc =
        |_| PrimitiveDateTime::parse(&text, &Iso8601::DEFAULT).map(|it| it.assume_utc());
    let start = OffsetDateTime::parse(&text, &Iso8601::DEFAULT).or_else(parse_utc).ok()?;
    let start = Timestamp::from(SystemTime::from(start));
    let time_of_day = text.split_once('T')?.1.split(['Z', '+', '-']).next()?;
    let duration = match time_of_day.bytes().filter(u8::is_ascii_digit).count() {
        ..6 => Duration::from_mins(1),
        digit_count => Duration::from_secs(1) / 10_u32.pow(digit_count.min(9) as u32 - 6),
    };
    Some(start..=start + (duration - Duration::from_nanos(1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_stands_for_the_whole_unit_of_its_last_digit() {
        for (text, expected) in [
            ("2027-01-07T12:00:05Z", ["05.000", "05.999"]),
            ("2027-01-07 12:00:05 UTC", ["05.000", "05.999"]),
            ("2027-01-07T12:00:05.25", ["05.250", "05.259"]),
            ("2027-01-07T12:00:05.007Z", ["05.007", "05.007"]),
            ("2027-01-07 12:00", ["00.000", "59.999"]),
            ("2027-01-07T07:00-05:00", ["00.000", "59.999"]),
            ("2027-01-07 13:00:05 +01:00", ["05.000", "05.999"]),
        ] {
            let period = parse_period(text).expect(text);
            let expected = expected.map(|seconds| format!("2027-01-07T12:00:{seconds}Z"));
            assert_eq!([period.start(), period.end()].map(ToString::to_string), expected, "{text}");
        }
        assert_eq!(["noon", "2027-13-07 12:00"].map(parse_period), [None, None]);
    }
}
