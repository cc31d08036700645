//! The scrubbed output of a sandboxed service, in a file of bounded size.

use std::fmt::Write as _;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use shadowtee_sandbox::LogLines;

/// A larger file is renamed with the suffix `.1`, which replaces the previous one.
const MAX_FILE_BYTES: u64 = 8 << 20;

pub(super) struct ServiceLog {
    path: PathBuf,
    has_reported_error: bool,
}

impl ServiceLog {
    pub fn new(path: PathBuf) -> Self {
        Self { path, has_reported_error: false }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Appends `output`. A log that cannot be written does not stop the replay.
    pub fn append(&mut self, output: LogLines, scrub_line: impl Fn(&str) -> String) {
        let mut text = String::new();
        if output.dropped_count > 0 {
            _ = writeln!(text, "[{} lines dropped]", output.dropped_count);
        }
        for line in &output.lines {
            // A terminal would interpret the control characters of whoever sent the request.
            let line =
                line.replace(|character: char| character.is_control() && character != '\t', " ");
            text.extend([&scrub_line(&line), "\n"]);
        }
        if !text.is_empty()
            && let Err(error) = self.write_text(&text)
            && !std::mem::replace(&mut self.has_reported_error, true)
        {
            tracing::warn!("cannot write {}: {error}", self.path.display());
        }
    }

    fn write_text(&self, text: &str) -> std::io::Result<()> {
        let mut file = fs::File::options().create(true).append(true).open(&self.path)?;
        file.write_all(text.as_bytes())?;
        if file.metadata()?.len() > MAX_FILE_BYTES {
            fs::rename(&self.path, self.path.with_added_extension("1"))?;
        }
        Ok(())
    }
}
