//! Server-sent events. The data of each event is masked as if it were the body.

use shadowtee_codec::event_stream::{Event, Line, split_events};

use crate::error::Result;
use crate::policy::Cursor;
use crate::walker::Walker;

/// Ends the streams of many language model providers.
const END_MARKER: &str = "[DONE]";
/// A reconnection time with more digits is hours long, and more likely something else.
const MAX_RETRY_DIGIT_COUNT: usize = 6;

impl<'a> Walker<'a> {
    pub(super) fn write_event_stream(
        &mut self,
        cursor: Cursor<'a>,
        text: &str,
        output: &mut String,
    ) -> Result<()> {
        let mut data = String::new();
        for event in split_events(text) {
            data.clear();
            match event.join_data().as_deref() {
                None => {}
                Some(END_MARKER) => data.push_str(END_MARKER),
                Some(text) => self.write_value(cursor, text, &mut data)?,
            }
            self.write_event(cursor, event, &data, output)?;
        }
        Ok(())
    }

    /// Appends `event` with the lines of `masked_data` in its `data` fields.
    fn write_event(
        &mut self,
        cursor: Cursor<'a>,
        event: Event,
        masked_data: &str,
        output: &mut String,
    ) -> Result<()> {
        let line_ends = memchr::memchr2_iter(b'\r', b'\n', masked_data.as_bytes());
        let mut data_lines = line_ends
            .chain([masked_data.len()])
            .scan(0, |start, end| Some(&masked_data[std::mem::replace(start, end + 1)..end]));
        for Line { name, separator, value, terminator } in event.list_lines() {
            // A redacted value may have fewer lines.
            let Some(data_line) = (if name == "data" { data_lines.next() } else { Some("") })
            else {
                continue;
            };
            match name {
                "" | "data" | "event" | "id" | "retry" => output.push_str(name),
                _ => self.write_text(name, false, output)?,
            }
            output.push_str(if separator.is_empty() && !data_line.is_empty() {
                ": "
            } else {
                separator
            });
            match name {
                "data" => output.push_str(data_line),
                // A type says what the data is, as a key does.
                "event" => self.write_name(cursor, value, output)?,
                "id" => self.descend(|walker| {
                    let field = walker.enter_field(cursor, "@id");
                    walker.write_value(field, value, output)
                })?,
                "retry" if value.len() <= MAX_RETRY_DIGIT_COUNT && value.parse::<u32>().is_ok() => {
                    output.push_str(value)
                }
                _ => self.write_text(value, false, output)?,
            }
            output.push_str(terminator);
        }
        Ok(())
    }

    /// Appends `name` masked as a key of the object at `cursor`.
    pub(super) fn write_name(
        &mut self,
        cursor: Cursor<'a>,
        name: &str,
        output: &mut String,
    ) -> Result<()> {
        let key_kind = self.descend(|walker| Ok(walker.enter_key(cursor, name).1))?;
        self.write_key(key_kind, name, output)
    }
}
