//! Server-sent events, as the HTML standard defines `text/event-stream`.

use std::borrow::Cow;

/// One line of a stream. Its four parts concatenate to its text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line<'t> {
    /// Empty for a comment and for the blank line that ends an event.
    pub name: &'t str,
    /// The colon and the space after it, as far as the line has them.
    pub separator: &'t str,
    /// The rest of the line.
    pub value: &'t str,
    /// CR, LF, both, or nothing at the end of the stream.
    pub terminator: &'t str,
}

/// The lines of one event, including the blank one that ends it.
#[derive(Clone, Copy, Debug)]
pub struct Event<'t>(&'t str);

#[inline]
fn read_line<'t>(text: &mut &'t str) -> Option<Line<'t>> {
    let length = memchr::memchr2(b'\r', b'\n', text.as_bytes()).unwrap_or(text.len());
    let (content, rest) = Some(text.split_at(length)).filter(|_| !text.is_empty())?;
    let terminator;
    (terminator, *text) =
        rest.split_at(if rest.starts_with("\r\n") { 2 } else { rest.len().min(1) });
    let (name, rest) =
        content.split_at(content.bytes().position(|byte| byte == b':').unwrap_or(content.len()));
    let (separator, value) =
        rest.split_at(if rest.starts_with(": ") { 2 } else { rest.len().min(1) });
    Some(Line { name, separator, value, terminator })
}

impl Line<'_> {
    fn is_blank(&self) -> bool {
        self.name.is_empty() && self.separator.is_empty()
    }
}

/// Splits `text` into events. The last one may lack its blank line.
pub fn split_events(mut text: &str) -> impl Iterator<Item = Event<'_>> {
    std::iter::from_fn(move || {
        let start = text;
        while read_line(&mut text).is_some_and(|line| !line.is_blank()) {}
        (!start.is_empty()).then(|| Event(&start[..start.len() - text.len()]))
    })
}

impl<'t> Event<'t> {
    /// Iterates over the lines.
    pub fn list_lines(mut self) -> impl Iterator<Item = Line<'t>> {
        std::iter::from_fn(move || read_line(&mut self.0))
    }

    /// Returns the values of the `data` lines, joined by line feeds.
    pub fn join_data(self) -> Option<Cow<'t, str>> {
        let lines = self.list_lines().filter(|line| line.name == "data");
        lines.map(|line| Cow::Borrowed(line.value)).reduce(|joined, value| joined + "\n" + value)
    }

    /// Whether the event has its blank line. A client discards one that does not.
    pub fn is_complete(self) -> bool {
        self.list_lines().any(|line| line.is_blank())
    }
}
