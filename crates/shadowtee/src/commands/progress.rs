//! The progress of a long command: a bar on a terminal, and otherwise a line every few seconds.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use shadowtee_logging::print_diagnostic;

const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// The bar is erased when this is dropped.
pub struct Progress {
    bar: ProgressBar,
    /// When the last line was printed, and the number of problems then.
    last_line: Option<(Instant, usize)>,
}

impl Progress {
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{bar:30} {elapsed}\n{msg}")
            .expect("the template is valid");
        let bar = ProgressBar::new(0).with_style(style).with_finish(ProgressFinish::AndClear);
        Self { bar, last_line: None }
    }

    /// Shows `message` at `position` of `length`. A problem's start or end is shown at once.
    pub fn update(&mut self, position: u64, length: u64, message: &str, problems: &[String]) {
        self.bar.set_length(length);
        self.bar.set_position(position);
        let first_problem = problems.first().map_or("", String::as_str);
        self.bar.set_message(format!("{message} {first_problem}"));
        let is_line_due = self.last_line.is_none_or(|(printed_at, problem_count)| {
            printed_at.elapsed() >= LINE_INTERVAL || problem_count != problems.len()
        });
        if self.bar.is_hidden() && is_line_due {
            self.last_line = Some((Instant::now(), problems.len()));
            print_diagnostic!("{message}");
            problems.iter().for_each(|problem| print_diagnostic!("Problem: {problem}"));
        }
    }

    /// Prints `line` above the bar.
    pub fn print_line(&self, line: &str) {
        self.bar.suspend(|| print_diagnostic!("{line}"));
    }
}
