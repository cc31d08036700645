//! ISO 8601 dates and times. A token is a valid date in the same year. An instant has the same
//! token in every time zone, and midnight UTC stays midnight.

use std::fmt::Write;

use time::{Date, Duration, Time};

use super::Tokenizer;
use super::span::has_shape;

const DATE_LENGTH: usize = "2000-01-01".len();
const MINUTE_LENGTH: usize = "00:00".len();
const MINUTES_PER_DAY: u32 = 24 * 60;

/// A date, a time or both, parsed from the start of a text.
pub struct DateTime {
    date: Option<Date>,
    /// The minute of the day, and the second if the text has one.
    time: Option<(u32, Option<u32>)>,
    offset_minutes: i64,
    /// The length of the text, with its fraction and offset.
    pub length: usize,
}

impl DateTime {
    pub fn parse(text: &str) -> Option<Self> {
        let date = parse_date(text);
        let time_start = match (date, text.as_bytes().get(DATE_LENGTH)) {
            (None, _) => 0,
            (_, Some(b'T' | b't' | b' ')) => DATE_LENGTH + 1,
            _ => text.len(),
        };
        let Some(minute) = parse_minute(&text[time_start..]) else {
            return date.map(|_| Self { date, time: None, offset_minutes: 0, length: DATE_LENGTH });
        };
        let mut rest = &text[time_start + MINUTE_LENGTH..];
        let second = has_shape(rest, ":00").then(|| parse_two_digits(rest, 1)).filter(|s| *s < 60);
        if second.is_some() {
            rest = &rest[3..];
            if has_shape(rest, ".0") {
                rest = rest[1..].trim_start_matches(|digit: char| digit.is_ascii_digit());
            }
        }
        let (offset_minutes, offset_length) = match date.is_some() || second.is_some() {
            true => parse_offset(rest),
            false => (0, 0),
        };
        let length = text.len() - rest.len() + offset_length;
        Some(Self { date, time: Some((minute, second)), offset_minutes, length })
    }
}

fn parse_date(text: &str) -> Option<Date> {
    let year = has_shape(text, "0000-00-00").then(|| text[..4].parse().ok())??;
    let month = (parse_two_digits(text, 5) as u8).try_into().ok()?;
    Date::from_calendar_date(year, month, parse_two_digits(text, 8) as u8).ok()
}

fn parse_minute(text: &str) -> Option<u32> {
    let (hour, minute) =
        has_shape(text, "00:00").then(|| (parse_two_digits(text, 0), parse_two_digits(text, 3)))?;
    (hour < 24 && minute < 60).then_some(hour * 60 + minute)
}

/// Returns the minutes and the length of the UTC offset that starts `text`.
fn parse_offset(text: &str) -> (i64, usize) {
    let sign = match text.as_bytes().first() {
        Some(b'Z' | b'z') => return (0, 1),
        Some(b'+') => 1,
        Some(b'-') => -1,
        _ => return (0, 0),
    };
    match ["00:00", "0000", "00"].into_iter().find(|shape| has_shape(&text[1..], shape)) {
        Some(shape) if parse_two_digits(text, 1) < 16 => {
            let minutes = if shape.len() > 2 { parse_two_digits(text, shape.len() - 1) } else { 0 };
            (sign * i64::from(parse_two_digits(text, 1) * 60 + minutes), 1 + shape.len())
        }
        _ => (0, 0),
    }
}

fn parse_two_digits(text: &str, index: usize) -> u32 {
    text.as_bytes()[index..index + 2]
        .iter()
        .fold(0, |sum, digit| sum * 10 + u32::from(digit - b'0'))
}

impl Tokenizer {
    /// Appends the token of `text`, which [`DateTime::parse`] accepted whole.
    pub(super) fn write_date_time(&self, text: &str, output: &mut String) {
        let parsed = DateTime::parse(text).expect("the splitter parsed this text");
        let date = parsed.date.unwrap_or(time::OffsetDateTime::UNIX_EPOCH.date());
        let (minute, second) = parsed.time.unwrap_or_default();
        // The first and last years are sentinels, and an offset could move them out of range.
        if !(2..9999).contains(&date.year()) {
            return output.push_str(text);
        }
        let offset = Duration::minutes(parsed.offset_minutes);
        let utc = date.with_time(Time::MIDNIGHT) + Duration::minutes(minute.into()) - offset;
        let day_count = time::util::days_in_year(utc.year());
        let day =
            self.cipher.permute((utc.ordinal() - 1).into(), day_count.into(), utc.year() as u64);
        let minute = u32::from(utc.hour()) * 60 + u32::from(utc.minute());
        let token = utc.replace_time(Time::MIDNIGHT)
            + Duration::days(day as i64 + 1 - i64::from(utc.ordinal()))
            + Duration::minutes(self.permute_nonzero(minute, MINUTES_PER_DAY).into())
            + offset;

        let start = output.len();
        let mut write_token = || {
            if parsed.date.is_some() {
                write!(
                    output,
                    "{:04}-{:02}-{:02}",
                    token.year(),
                    token.month() as u8,
                    token.day()
                )?;
                output.extend(text[DATE_LENGTH..].chars().next());
            }
            if parsed.time.is_some() {
                write!(output, "{:02}:{:02}", token.hour(), token.minute())?;
            }
            second
                .map_or(Ok(()), |second| write!(output, ":{:02}", self.permute_nonzero(second, 60)))
        };
        write_token().expect("writing to a String cannot fail");
        output.push_str(&text[output.len() - start..]);
    }

    fn permute_nonzero(&self, value: u32, limit: u32) -> u32 {
        value.checked_sub(1).map_or(0, |index| {
            self.cipher.permute(index.into(), (limit - 1).into(), limit.into()) as u32 + 1
        })
    }
}
