//! Dates such as `21/03/1985`, `3/21/1985`, `21.03.1985` and `1985/03/21`. The token is the day that
//! the ISO date has as its token.

use std::fmt::Write;

use time::Date;

use super::Tokenizer;
use super::span::is_word_end;

/// Any other number of four digits is not taken for a year.
const YEARS: std::ops::Range<i32> = 1900..2100;

#[derive(Clone, Copy)]
enum Order {
    DayMonthYear,
    MonthDayYear,
    YearMonthDay,
}

/// A date, parsed from the start of a text.
pub struct LocalDate {
    date: Date,
    order: Order,
    /// Whether the day and the month have two digits.
    is_padded: bool,
    separator: char,
}

/// Returns the three groups of digits that start `text`, and their separator.
fn split_groups(text: &str) -> Option<([&str; 3], char)> {
    let take_digits = |start: usize| {
        text.get(start..).map(|it| it.bytes().take(5).take_while(u8::is_ascii_digit).count())
    };
    let first_end = take_digits(0)?;
    let separator = *text.as_bytes().get(first_end).filter(|byte| b"/.-".contains(byte))?;
    let second_end = first_end + 1 + take_digits(first_end + 1)?;
    (text.as_bytes().get(second_end) == Some(&separator)).then_some(())?;
    let end = second_end + 1 + take_digits(second_end + 1)?;
    let groups = [&text[..first_end], &text[first_end + 1..second_end], &text[second_end + 1..end]];
    // Between hyphens, a token must have the length of its value.
    let has_shape = match (separator, groups.map(str::len)) {
        (b'-', lengths) => lengths == [2, 2, 4],
        (_, lengths) => matches!(lengths, [1 | 2, 1 | 2, 4] | [4, 2, 2]),
    };
    (has_shape && is_word_end(text, end)).then_some((groups, separator.into()))
}

impl LocalDate {
    /// Returns the length of the digits that start `text` if they are written like a date.
    pub fn match_shape(text: &str) -> Option<usize> {
        Some(split_groups(text)?.0.iter().map(|group| group.len()).sum::<usize>() + 2)
    }

    /// Where the day and the month could be exchanged, either reading gives the same token.
    pub fn parse(text: &str) -> Option<Self> {
        let (groups, separator) = split_groups(text)?;
        let (order, [year, month, day]) = match groups {
            [year, ..] if year.len() == 4 => (Order::YearMonthDay, groups),
            [month, day, year] if day.parse::<u8>().ok()? > 12 => {
                (Order::MonthDayYear, [year, month, day])
            }
            [day, month, year] => (Order::DayMonthYear, [year, month, day]),
        };
        let year = year.parse().ok().filter(|year| YEARS.contains(year))?;
        let month = month.parse::<u8>().ok()?.try_into().ok()?;
        Some(Self {
            date: Date::from_calendar_date(year, month, day.parse().ok()?).ok()?,
            order,
            is_padded: groups.iter().all(|group| group.len() > 1),
            separator,
        })
    }
}

impl Tokenizer {
    /// Appends the token of `text`, which [`LocalDate::parse`] accepted whole.
    pub(super) fn write_local_date(&self, text: &str, output: &mut String) {
        let LocalDate { date, order, is_padded, separator } =
            LocalDate::parse(text).expect("the splitter parsed this text");
        let token = self.permute_date(date);
        let (year, month, day) = (token.year(), token.month() as i32, i32::from(token.day()));
        let [first, second, third] = match order {
            Order::DayMonthYear => [day, month, year],
            Order::MonthDayYear => [month, day, year],
            Order::YearMonthDay => [year, month, day],
        };
        let width = 1 + usize::from(is_padded);
        write!(output, "{first:0width$}{separator}{second:0width$}{separator}{third:0width$}")
            .expect("writing to a String cannot fail");
    }
}
