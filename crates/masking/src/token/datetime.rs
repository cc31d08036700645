//! ISO 8601 dates and times. A token is a valid date in the same year. An instant has the same
//! token in every time zone, and midnight UTC stays midnight.

use std::fmt::Write;

use time::{Date, Duration, Month, PrimitiveDateTime, Time};

use super::Tokenizer;
use super::span::has_shape;
use crate::policy::Version;

const DATE_LENGTH: usize = "2000-01-01".len();
const MINUTE_LENGTH: usize = "00:00".len();
const MINUTES_PER_DAY: u32 = 24 * 60;
const MONTH_COUNT: u8 = 12;
/// Programs use the other years for sentinels, and for birthdays without a year.
const ORDINARY_YEARS: std::ops::Range<i32> = 2..9999;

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
        let offset = Duration::minutes(parsed.offset_minutes);
        let local = date.with_time(Time::MIDNIGHT) + Duration::minutes(minute.into());
        let is_kept_year = self.version < Version::V5 && !ORDINARY_YEARS.contains(&date.year());
        let is_tokenized = |utc: &PrimitiveDateTime| !is_kept_year && !self.is_sentinel(utc.date());
        let Some(utc) = local.checked_sub(offset).filter(is_tokenized) else {
            return output.push_str(text);
        };
        let minute = u32::from(utc.hour()) * 60 + u32::from(utc.minute());
        let token = self.permute_date(utc.date()).with_time(Time::MIDNIGHT)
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

    /// Whether `date` is one that programs use for no date, or for a bound. An offset could move
    /// its token out of range.
    fn is_sentinel(&self, date: Date) -> bool {
        self.version >= Version::V5
            && !ORDINARY_YEARS.contains(&date.year())
            && matches!((date.month(), date.day()), (Month::January, 1) | (Month::December, 31))
    }

    /// Returns the day of the same year that is the token of `date`.
    pub(super) fn permute_date(&self, date: Date) -> Date {
        let year = date.year();
        if self.version < Version::V5 {
            let day_count = time::util::days_in_year(year);
            let index =
                self.cipher.permute((date.ordinal() - 1).into(), day_count.into(), year as u64);
            return Date::from_ordinal_date(year, index as u16 + 1)
                .expect("it is a day of that year");
        }
        let mut tokens =
            std::iter::successors(Some(date), |&date| Some(self.derange_date(date))).skip(1);
        tokens.find(|&token| !self.is_sentinel(token)).expect("the cycle returns to `date`")
    }

    /// Returns another day of the same year. `03/04` and `04/03` get tokens that mirror each other,
    /// so that a date has one token whether its day or its month is read first.
    fn derange_date(&self, date: Date) -> Date {
        let (year, month, day) = (date.year(), date.month() as u8, date.day());
        let get_month = |number| Month::try_from(number).expect("it is at most 12");
        let months = || 1..=MONTH_COUNT;
        let (month, day) = if day > MONTH_COUNT {
            let list_days = |month| {
                (MONTH_COUNT + 1..=get_month(month).length(year)).map(move |day| (month, day))
            };
            self.derange((month, day), months().flat_map(list_days), year)
        } else if day == month {
            self.derange((month, day), months().zip(months()), year)
        } else {
            let pairs = months().flat_map(|high| (1..high).map(move |low| (low, high)));
            let pair = (month.min(day), month.max(day));
            let (low, high) = self.derange(pair, pairs, year);
            let (first, second) = if self.cipher.is_inverse { (low, high) } else { pair };
            let is_mirrored =
                self.compute_hash(&[first, second, year as u8, (year >> 8) as u8])[0] & 1 == 1;
            if (month < day) != is_mirrored { (low, high) } else { (high, low) }
        };
        Date::from_calendar_date(year, get_month(month), day).expect("it is a day of that year")
    }

    /// Returns the successor of `item` in a keyed cycle through `items`, which is never `item` itself.
    fn derange(
        &self,
        item: (u8, u8),
        mut items: impl Iterator<Item = (u8, u8)> + Clone,
        year: i32,
    ) -> (u8, u8) {
        let count = items.clone().count() as u128;
        let index = items.clone().position(|other| other == item).expect("`items` has `item`");
        let index = self.cipher.derange(index as u128, count, year as u64);
        items.nth(index as usize).expect("`index` is below `count`")
    }

    pub(super) fn permute_nonzero(&self, value: u32, limit: u32) -> u32 {
        value.checked_sub(1).map_or(0, |index| {
            self.cipher.permute(index.into(), (limit - 1).into(), limit.into()) as u32 + 1
        })
    }
}
