//! Log lines and messages whose failure never changes a process's behavior.
//!
//! The standard library's print macros panic when a write fails, so the workspace's lints forbid
//! them. [`print_status!`] and [`print_diagnostic!`] discard what cannot be written. After
//! [`enable_background_writes`], they and the log also never wait for a reader.
//!
//! A command's *result* is not a message: write it with `writeln!`, and return the error.

mod queue;

use std::fmt;
use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use tracing_subscriber::EnvFilter;

use crate::queue::Queue;

const FILTER_VARIABLE: &str = "SHADOWTEE_LOG";
const DEFAULT_FILTER: &str = "warn,shadowtee=info,fuser::reply=off";

static IS_BACKGROUND_ENABLED: AtomicBool = AtomicBool::new(false);
static STDOUT_QUEUE: Queue = Queue::new(|message| Stream::Stdout.write_directly(message));
static STDERR_QUEUE: Queue = Queue::new(|message| Stream::Stderr.write_directly(message));

/// Like `println!`, but discards a line that cannot be written.
#[macro_export]
macro_rules! print_status {
    ($($argument:tt)*) => { $crate::Stream::Stdout.write_line(format_args!($($argument)*)) };
}

/// Like `eprintln!`, but discards a line that cannot be written.
#[macro_export]
macro_rules! print_diagnostic {
    ($($argument:tt)*) => { $crate::Stream::Stderr.write_line(format_args!($($argument)*)) };
}

/// The format of log lines.
#[derive(Clone, Copy)]
pub enum LogFormat {
    /// Text, with colors on a terminal.
    Text,
    /// One JSON object for each line.
    Json,
}

/// A standard stream. Each `write` is one message, and always succeeds.
#[derive(Clone, Copy)]
pub enum Stream {
    /// Standard output.
    Stdout,
    /// Standard error.
    Stderr,
}

impl Stream {
    /// Writes `line` and a newline as one message.
    pub fn write_line(self, line: fmt::Arguments<'_>) {
        self.write_message(format!("{line}\n").as_bytes());
    }

    fn write_message(self, message: &[u8]) {
        match self {
            _ if !IS_BACKGROUND_ENABLED.load(Ordering::Relaxed) => _ = self.write_directly(message),
            Self::Stdout => STDOUT_QUEUE.push(message),
            Self::Stderr => STDERR_QUEUE.push(message),
        }
    }

    fn write_directly(self, message: &[u8]) -> io::Result<()> {
        match self {
            Self::Stdout => io::stdout().write_all(message),
            Self::Stderr => io::stderr().write_all(message),
        }
    }
}

impl Write for Stream {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        self.write_message(message);
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends `tracing` events to standard error, filtered by `SHADOWTEE_LOG`. A second call has no effect.
pub fn initialize_log(format: LogFormat) {
    let filter = EnvFilter::try_from_env(FILTER_VARIABLE).unwrap_or_else(|_| DEFAULT_FILTER.into());
    // The subscriber would report its own errors with `eprintln!`.
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(|| Stream::Stderr)
        .log_internal_errors(false);
    let _ = match format {
        LogFormat::Text => builder.with_ansi(io::stderr().is_terminal()).try_init(),
        LogFormat::Json => builder.json().flatten_event(true).try_init(),
    };
}

/// Moves all later writes, including panic messages, to a thread for each stream. A process that
/// must stay single-threaded cannot call it. Call [`flush_streams`] before the process ends.
pub fn enable_background_writes() {
    IS_BACKGROUND_ENABLED.store(true, Ordering::Relaxed);
    std::panic::set_hook(Box::new(|panic| {
        let backtrace = std::backtrace::Backtrace::capture();
        let is_captured = backtrace.status() == std::backtrace::BacktraceStatus::Captured;
        let backtrace = if is_captured { format!("\n{backtrace}") } else { String::new() };
        let thread = std::thread::current();
        print_diagnostic!("thread '{}' {panic}{backtrace}", thread.name().unwrap_or("<unnamed>"));
    }));
}

/// Waits for the queued messages to be written, but at most 1 s for each stream.
pub fn flush_streams() {
    STDOUT_QUEUE.flush();
    STDERR_QUEUE.flush();
}

/// Aborts the process after [`flush_streams`], so that the log has the reason.
pub fn abort_process() -> ! {
    flush_streams();
    std::process::abort()
}
