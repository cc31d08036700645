//! Recognizes times in text: ISO 8601, HTTP dates and times of day.

use std::time::Duration;

use shadowtee_capture::Timestamp;

const SECOND: Duration = Duration::from_secs(1);
const UNIX_SECONDS_DIGIT_COUNT: usize = 10;
const MINUTE: Duration = Duration::from_mins(1);
const SECONDS_PER_DAY: i64 = 86_400;
pub(crate) const MAX_UNIX_TIME_DISTANCE: i64 = 400 * SECONDS_PER_DAY;
const MONTHS: [&[u8; 3]; 12] = [
    b"Jan", b"Feb", b"Mar", b"Apr", b"May", b"Jun", b"Jul", b"Aug", b"Sep", b"Oct", b"Nov", b"Dec",
];

/// The notation of a time, which includes its offset from UTC, but not the number of fractional digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Notation {
    Date,
    DateTime {
        separator: u8,
        /// From UTC, in seconds.
        offset: Option<i64>,
    },
    /// As in `20270108T061727Z`.
    CompactDateTime,
    HttpDate,
    TimeOfDay,
}

/// A time at the start of some text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Time {
    /// The number of bytes that it occupies.
    pub(crate) length: usize,
    notation: Notation,
    /// Since the Unix epoch, or since midnight for a time of day.
    pub(crate) seconds: i64,
    /// What follows `seconds`.
    fraction: Duration,
    /// The value of its last digit.
    unit: Duration,
}

/// The virtual time in which the sides of a round may have read their clocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ClockSpan {
    pub(crate) duration: Duration,
    /// Whether a minute may have ended in it.
    pub(crate) crosses_minute: bool,
}

impl ClockSpan {
    /// Whether two readings within it explain the `distance` between two times that are multiples of `unit`.
    fn covers_distance(self, distance: Duration, unit: Duration) -> bool {
        let is_rounded = unit <= SECOND || self.crosses_minute;
        distance <= self.duration + if is_rounded { unit } else { Duration::ZERO }
    }

    /// Whether two readings within it explain the distance between `left` and `right`, which are times of one
    /// notation or Unix times.
    pub(crate) fn covers_times(self, left: &str, right: &str) -> bool {
        if let Some((left, right)) = Time::parse(left).zip(Time::parse(right)) {
            let Some(seconds) = left.compute_distance(right) else { return false };
            let (earlier, later) =
                match (left.seconds, left.fraction) <= (right.seconds, right.fraction) {
                    true => (left, right),
                    false => (right, left),
                };
            // A time of day may have passed midnight.
            let has_wrapped = seconds != left.seconds.abs_diff(right.seconds);
            let (earlier, later) = if has_wrapped { (later, earlier) } else { (earlier, later) };
            let distance =
                (Duration::from_secs(seconds) + later.fraction).abs_diff(earlier.fraction);
            let is_whole =
                [left, right].iter().all(|it| it.seconds % 60 == 0 && it.fraction.is_zero());
            return self.covers_distance(distance, left.unit.max(right.unit))
                || is_whole && self.covers_distance(distance, MINUTE);
        }
        parse_exact_unix_time(left).zip(parse_exact_unix_time(right)).is_some_and(
            |(left, right)| {
                // A double rounds a Unix time to about a quarter of a microsecond.
                let unit = left.1.max(right.1).max(Duration::from_micros(1));
                let is_whole =
                    [left.0, right.0].iter().all(|it| it.as_nanos() % MINUTE.as_nanos() == 0);
                let distance = left.0.abs_diff(right.0);
                self.covers_distance(distance, unit)
                    || is_whole && self.covers_distance(distance, MINUTE)
            },
        )
    }
}

/// Returns the fraction of a second that `digits` stand for, and the value of the last one.
fn parse_fraction(digits: impl Iterator<Item = u8>) -> (Duration, Duration) {
    digits.take_while(u8::is_ascii_digit).fold((Duration::ZERO, SECOND), |(sum, unit), digit| {
        (sum + unit / 10 * u32::from(digit - b'0'), unit / 10)
    })
}

/// Returns the time since the epoch of a `text` that [`parse_unix_time`] accepts, and the value of its last
/// digit other than zero. Milliseconds may have been computed from whole seconds.
fn parse_exact_unix_time(text: &str) -> Option<(Duration, Duration)> {
    let (seconds, rest) = text.split_at_checked(UNIX_SECONDS_DIGIT_COUNT)?;
    let digits = rest.trim_end_matches(['0', '.']).bytes().filter(|&byte| byte != b'.');
    let (fraction, unit) = parse_fraction(digits);
    Some((Duration::from_secs(seconds.parse().ok()?) + fraction, unit))
}

/// Returns the Unix time of `text`, unless it is a time of day, and the value of its last digit. `text` must be a
/// [`Time`], or one that [`parse_unix_time`] accepts.
pub(crate) fn parse_seconds_and_unit(text: &str) -> Option<(Option<i64>, Duration)> {
    match Time::parse(text) {
        Some(time) => {
            Some(((time.notation != Notation::TimeOfDay).then_some(time.seconds), time.unit))
        }
        None => parse_exact_unix_time(text).map(|(time, unit)| (Some(time.as_secs() as i64), unit)),
    }
}

impl Time {
    /// Parses the time at the start of `text`.
    pub(crate) fn parse_prefix(text: &str) -> Option<Self> {
        let bytes = text.as_bytes();
        let mut cursor = Cursor(bytes);
        let (notation, seconds) = match bytes.get(2..5)? {
            [b':', ..] => (Notation::TimeOfDay, cursor.take_time_of_day()?),
            [_, b',', b' '] => (Notation::HttpDate, cursor.take_http_date()?),
            [_, _, b'-'] => cursor.take_iso_date()?,
            _ if bytes.get(8) == Some(&b'T') => {
                (Notation::CompactDateTime, cursor.take_compact_date_time()?)
            }
            _ => return None,
        };
        let is_complete = !cursor.0.first().is_some_and(u8::is_ascii_alphanumeric);
        let length = bytes.len() - cursor.0.len();
        let (fraction, unit) = match bytes[..length].iter().position(|&byte| byte == b':') {
            Some(index) => match &bytes[index + ":MM".len()..length] {
                // Microseconds may have been computed from milliseconds.
                [b':', _, _, b'.', digits @ ..] => {
                    let count = digits.iter().take_while(|byte| byte.is_ascii_digit()).count();
                    let count = digits[..count].iter().rposition(|&digit| digit != b'0');
                    parse_fraction(digits.iter().copied().take(count.map_or(0, |index| index + 1)))
                }
                [b':', ..] => (Duration::ZERO, SECOND),
                _ => (Duration::ZERO, 60 * SECOND),
            },
            None => (Duration::ZERO, SECOND),
        };
        is_complete.then_some(Self { length, notation, seconds, fraction, unit })
    }

    /// Parses `text` if all of it is a time.
    pub(crate) fn parse(text: &str) -> Option<Self> {
        Self::parse_prefix(text).filter(|time| time.length == text.len())
    }

    /// Returns the same instant with the offset 0, if it has an offset.
    pub(crate) fn to_utc(mut self) -> Self {
        if let Notation::DateTime { offset: Some(offset), .. } = &mut self.notation {
            *offset = 0;
        }
        self
    }

    /// Whether `other` has the same notation and is at most `tolerance_seconds` away.
    pub(crate) fn is_near(self, other: Self, tolerance_seconds: u64) -> bool {
        self.compute_distance(other).is_some_and(|distance| distance <= tolerance_seconds)
    }

    /// Returns the seconds between two times of one notation.
    pub(crate) fn compute_distance(self, other: Self) -> Option<u64> {
        let mut distance = self.seconds.abs_diff(other.seconds);
        if self.notation == Notation::TimeOfDay {
            distance = distance.min(distance.abs_diff(SECONDS_PER_DAY as u64));
        }
        (self.notation == other.notation).then_some(distance)
    }

    /// Returns the time from `self` to `other`, rounded to minutes.
    pub(crate) fn get_minutes_until(self, other: Self) -> i64 {
        (other.seconds - self.seconds + 30).div_euclid(60)
    }
}

/// Returns the whole seconds from the Unix epoch to `timestamp`.
pub fn to_unix_seconds(timestamp: Timestamp) -> i64 {
    timestamp.duration_since(Timestamp(0)).as_secs() as i64
}

/// Returns the seconds that `text` stands for, if it is a Unix time in seconds, milliseconds,
/// microseconds or nanoseconds within [`MAX_UNIX_TIME_DISTANCE`] of `now_seconds`.
pub(crate) fn parse_unix_time(text: &str, now_seconds: i64) -> Option<f64> {
    let digit_count = text.find('.').unwrap_or(text.len());
    let exponent = [10, 13, 16, 19].contains(&digit_count).then(|| digit_count as i32 - 10)?;
    let seconds = text.parse::<f64>().ok()? / 10_f64.powi(exponent);
    ((seconds - now_seconds as f64).abs() <= MAX_UNIX_TIME_DISTANCE as f64).then_some(seconds)
}

struct Cursor<'a>(&'a [u8]);

impl Cursor<'_> {
    fn take_byte(&mut self, choices: &[u8]) -> Option<u8> {
        let (&byte, rest) = self.0.split_first().filter(|(byte, _)| choices.contains(byte))?;
        self.0 = rest;
        Some(byte)
    }

    fn take_number(&mut self, digit_count: usize, maximum: i64) -> Option<i64> {
        let (digits, rest) = self.0.split_at_checked(digit_count)?;
        let number = digits.iter().try_fold(0, |sum, digit| {
            digit.is_ascii_digit().then(|| sum * 10 + i64::from(digit - b'0'))
        })?;
        self.0 = rest;
        (number <= maximum).then_some(number)
    }

    /// Calls `take`, and consumes nothing if it fails.
    fn take_optional<T>(&mut self, take: impl FnOnce(&mut Self) -> Option<T>) -> Option<T> {
        let start = self.0;
        take(self).or_else(|| {
            self.0 = start;
            None
        })
    }

    fn take_time_of_day(&mut self) -> Option<i64> {
        let hour = self.take_number(2, 23)?;
        self.take_byte(b":")?;
        let minute = self.take_number(2, 59)?;
        let second = self.take_optional(|cursor| {
            cursor.take_byte(b":")?;
            cursor.take_number(2, 60)
        });
        if let [b'.', b'0'..=b'9', rest @ ..] = self.0 {
            self.0 = &rest[rest.iter().take_while(|byte| byte.is_ascii_digit()).count()..];
        }
        Some(hour * 3600 + minute * 60 + second.unwrap_or(0))
    }

    /// Returns the offset from UTC in seconds.
    fn take_offset(&mut self) -> Option<i64> {
        self.take_optional(|cursor| {
            let sign = match cursor.take_byte(b"Z+-")? {
                b'Z' => return Some(0),
                b'+' => 1,
                _ => -1,
            };
            let hour = cursor.take_number(2, 23)?;
            let minute = cursor.take_optional(|cursor| {
                cursor.take_byte(b":");
                cursor.take_number(2, 59)
            });
            Some(sign * (hour * 3600 + minute.unwrap_or(0) * 60))
        })
    }

    fn take_iso_date(&mut self) -> Option<(Notation, i64)> {
        let year = self.take_number(4, 9999)?;
        self.take_byte(b"-")?;
        let month = self.take_number(2, 12)?;
        self.take_byte(b"-")?;
        let midnight = get_midnight(year, month, self.take_number(2, 31)?);
        let time = self
            .take_optional(|cursor| Some((cursor.take_byte(b"T ")?, cursor.take_time_of_day()?)));
        let Some((separator, time_of_day)) = time else {
            return Some((Notation::Date, midnight));
        };
        let offset = self.take_offset();
        let notation = Notation::DateTime { separator, offset };
        Some((notation, midnight + time_of_day - offset.unwrap_or(0)))
    }

    fn take_compact_date_time(&mut self) -> Option<i64> {
        let (year, month) = (self.take_number(4, 9999)?, self.take_number(2, 12)?);
        let midnight = get_midnight(year, month, self.take_number(2, 31)?);
        self.take_byte(b"T")?;
        let (hour, minute) = (self.take_number(2, 23)?, self.take_number(2, 59)?);
        let second = self.take_number(2, 60)?;
        self.take_byte(b"Z")?;
        Some(midnight + hour * 3600 + minute * 60 + second)
    }

    fn take_http_date(&mut self) -> Option<i64> {
        self.0 = self.0.get("Thu, ".len()..)?;
        let day = self.take_number(2, 31)?;
        self.take_byte(b" -")?;
        let (name, rest) = self.0.split_first_chunk()?;
        let month = MONTHS.iter().position(|&month| month == name)? as i64 + 1;
        self.0 = rest;
        self.take_byte(b" -")?;
        let year = self.take_number(4, 9999)?;
        self.take_byte(b" ")?;
        Some(get_midnight(year, month, day) + self.take_time_of_day()?)
    }
}

/// Returns the Unix time at which a day of the Gregorian calendar starts.
fn get_midnight(year: i64, month: i64, day: i64) -> i64 {
    // With March as the first month, the leap day is the last day of a year.
    let (year, month) = if month > 2 { (year, month - 3) } else { (year - 1, month + 9) };
    let days = year * 365 + year / 4 - year / 100 + year / 400 + (month * 153 + 2) / 5 + day;
    (days - 719_469) * SECONDS_PER_DAY
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_notation_yields_unix_time() {
        for text in [
            "2024-02-29T12:00:00Z",
            "2024-02-29 13:30:00.123456+01:30",
            "2024-02-29 07:00:00-05",
            "Thu, 29 Feb 2024 12:00:00",
            "20240229T120000Z",
        ] {
            assert_eq!(Time::parse(text).map(|time| time.seconds), Some(1_709_208_000), "{text}");
        }
    }

    #[test]
    fn rejects_text_that_only_resembles_a_time() {
        for text in ["2024-13-01", "2024-01-011", "25:00", "1234-5678", "abc, def"] {
            assert_eq!(Time::parse_prefix(text), None, "{text}");
        }
    }
}
