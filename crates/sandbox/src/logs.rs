//! A bounded buffer of a service's output.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};

const MAX_BUFFER_BYTES: usize = 256 << 10;
const MAX_LINE_BYTES: u64 = 8 << 10;
/// Charged for each line, so that empty lines are bounded too.
const LINE_OVERHEAD_BYTES: usize = size_of::<String>();

/// Lines of standard output and standard error. They are not scrubbed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogLines {
    /// The newest lines, oldest first. A line over 8 KiB is cut after its last complete word.
    pub lines: Vec<String>,
    /// The number of older lines that were discarded.
    pub dropped_count: u64,
}

#[derive(Clone, Default)]
pub(crate) struct LogBuffer(Arc<Mutex<Buffer>>);

#[derive(Default)]
struct Buffer {
    lines: VecDeque<String>,
    byte_count: usize,
    dropped_count: u64,
}

impl LogBuffer {
    pub(crate) fn push_line(&self, line: String) {
        let mut buffer = self.0.lock();
        buffer.byte_count += LINE_OVERHEAD_BYTES + line.len();
        buffer.lines.push_back(line);
        while buffer.byte_count > MAX_BUFFER_BYTES
            && let Some(oldest_line) = buffer.lines.pop_front()
        {
            buffer.byte_count -= LINE_OVERHEAD_BYTES + oldest_line.len();
            buffer.dropped_count += 1;
        }
    }

    pub(crate) fn take_lines(&self) -> LogLines {
        let buffer = std::mem::take(&mut *self.0.lock());
        LogLines { lines: buffer.lines.into(), dropped_count: buffer.dropped_count }
    }

    pub(crate) fn copy_last_lines(&self, line_count: usize) -> Vec<String> {
        let lines = &self.0.lock().lines;
        lines.iter().skip(lines.len().saturating_sub(line_count)).cloned().collect()
    }

    /// Reads `output` to its end, and passes each line to `inspect_line`.
    pub(crate) async fn collect_output(
        &self,
        output: Option<impl AsyncRead + Unpin>,
        inspect_line: impl Fn(&str),
    ) {
        let Some(mut reader) = output.map(BufReader::new) else { return };
        let mut chunk = Vec::new();
        let mut is_continuation = false;
        while let Ok(length @ 1..) =
            (&mut reader).take(MAX_LINE_BYTES).read_until(b'\n', &mut chunk).await
        {
            let is_truncated = length as u64 == MAX_LINE_BYTES && !chunk.ends_with(b"\n");
            if is_truncated {
                // A scrubber would not recognize a part of a card number or an email address.
                let is_in_value = |byte: &u8| {
                    !byte.is_ascii() || byte.is_ascii_alphanumeric() || b"%+-.@_".contains(byte)
                };
                while chunk.pop_if(|byte| is_in_value(byte)).is_some() {}
                while chunk.pop_if(|byte| byte.is_ascii_digit() || *byte == b' ').is_some() {}
                chunk.extend_from_slice(b" [truncated]");
            }
            if !is_continuation {
                let line = String::from_utf8_lossy(chunk.trim_ascii_end());
                inspect_line(&line);
                self.push_line(line.into());
            }
            is_continuation = is_truncated;
            chunk.clear();
            tokio::task::consume_budget().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn truncates_a_long_line_before_a_partial_value() {
        let prefix = format!("{}:", "x".repeat(MAX_LINE_BYTES as usize - 13));
        let output = format!("{prefix}4242 4242 4242 4242\r\nlast");
        let buffer = LogBuffer::default();
        buffer.collect_output(Some(output.as_bytes()), |_| ()).await;
        assert_eq!(buffer.take_lines().lines, [format!("{prefix} [truncated]"), "last".into()]);
    }

    #[tokio::test]
    async fn keeps_the_newest_lines_and_counts_the_rest() {
        let output: String = (0..100_000).map(|index| format!("{index}\n")).collect();
        let buffer = LogBuffer::default();
        buffer.collect_output(Some(output.as_bytes()), |_| ()).await;
        let LogLines { lines, dropped_count } = buffer.take_lines();
        assert!(lines.len() < MAX_BUFFER_BYTES / LINE_OVERHEAD_BYTES);
        assert_eq!(lines.len() as u64 + dropped_count, 100_000);
        assert_eq!(lines.last().unwrap(), "99999");
    }
}
