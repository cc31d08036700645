//! PostgreSQL's `interval`, as `IntervalStyle=postgres` writes it: `1 year 2 mons -3 days +04:05:06.5`.
//! A token has the same units and signs, and is written as the server would write it.

use std::fmt::Write;
use std::ops::Range;

use super::Tokenizer;

const MONTHS: Range<u64> = 1..12;
const YEARS: Range<u64> = 1..178_956_970;
const DAYS: Range<u64> = 1..(1 << 31) + 1;
/// Fewer hours are tokenized as a time of day.
const HOURS: Range<u64> = 24..2_562_047_788;

impl Tokenizer {
    /// Appends the token of `text`. Returns `None` if it is no interval.
    pub fn write_interval(&self, text: &str, output: &mut String) -> Option<()> {
        let mut words = text.split(' ');
        while let Some(word) = words.next() {
            let (sign, magnitude) = word.split_at(usize::from(word.starts_with(['+', '-'])));
            output.push_str(sign);
            if magnitude == "infinity" {
                output.push_str(magnitude);
            } else if let Some((hours, rest)) = magnitude.split_once(':') {
                self.write_duration(hours.parse().ok()?, rest, output)?;
            } else {
                let unit = words.next()?.trim_end_matches('s');
                let range = match unit {
                    "year" => YEARS,
                    "mon" => MONTHS,
                    "day" => DAYS,
                    _ => return None,
                };
                let count = self.permute_within(magnitude.parse().ok()?, range);
                let ending = if count == 1 && sign != "-" { "" } else { "s" };
                write!(output, "{count} {unit}{ending}").ok()?;
            }
            output.extend(words.clone().next().map(|_| ' '));
        }
        Some(())
    }

    /// `rest` is `MM:SS`, and may have a fraction.
    fn write_duration(&self, hours: u64, rest: &str, output: &mut String) -> Option<()> {
        let is_time_of_day = hours < HOURS.start;
        let time = format!("{:02}:{rest}", if is_time_of_day { hours } else { 0 });
        super::datetime::DateTime::parse(&time).filter(|parsed| parsed.length == time.len())?;
        if is_time_of_day {
            self.write_date_time(&time, output);
            return Some(());
        }
        let [minutes, seconds] = [rest.get(..2)?, rest.get(3..5)?]
            .map(|it| Some(self.permute_nonzero(it.parse().ok()?, 60)));
        let hours = self.permute_within(hours, HOURS);
        write!(output, "{hours}:{:02}:{:02}{}", minutes?, seconds?, &rest[5..]).ok()
    }

    /// Applies the token of an integer until the result is on the side of `range` that `value` is on.
    fn permute_within(&self, value: u64, range: Range<u64>) -> u64 {
        let mut token = value;
        loop {
            let mut digits = String::new();
            self.write_integer(&token.to_string(), &mut digits);
            token = digits.parse().expect("a token fits the integer types of its value");
            if range.contains(&token) == range.contains(&value) {
                return token;
            }
        }
    }
}
