//! The `shadowtee` command: every role and tool in one binary.

mod commands;
mod reaper;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::process::ExitCode;

use clap::Parser;
use shadowtee_logging::print_diagnostic;
use shadowtee_sandbox::helpers::Helper;

/// The exit status of a command that could not do its job. Status 1 is a negative result, such as
/// a difference or a failed check.
const ERROR_STATUS: u8 = 2;

/// Replays live traffic against a sandboxed candidate and compares the results.
#[derive(Parser)]
#[command(version)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    /// The format of log lines on standard error. SHADOWTEE_LOG sets their level.
    #[arg(long, value_enum, env = "SHADOWTEE_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

fn main() -> ExitCode {
    let cli = match Helper::from_process_arguments() {
        Some(helper) => {
            Cli { command: commands::Command::for_helper(helper), log_format: LogFormat::Text }
        }
        None => {
            // `up` executes /proc/self/exe, after which the kernel names the process `exe`.
            let _ = rustix::thread::set_name(c"shadowtee");
            Cli::parse()
        }
    };
    if cli.command.is_long_running() {
        shadowtee_logging::enable_background_writes();
    }
    shadowtee_logging::initialize_log(match cli.log_format {
        LogFormat::Text => shadowtee_logging::LogFormat::Text,
        LogFormat::Json => shadowtee_logging::LogFormat::Json,
    });
    raise_descriptor_limit();
    let result = catch_unwind(AssertUnwindSafe(|| {
        let needs_reaper = rustix::process::getpid().is_init() && cli.command.creates_orphans();
        let result = if needs_reaper { reaper::run_as_child() } else { cli.command.run() };
        result.unwrap_or_else(|error| {
            print_diagnostic!("error: {error:#}");
            ExitCode::from(ERROR_STATUS)
        })
    }));
    shadowtee_logging::flush_streams();
    result.unwrap_or_else(|panic| resume_unwind(panic))
}

/// The usual soft limit of 1,024 is too low: a log node and a controller hold connections from every
/// agent, a proxy holds its clients', and a worker holds `replay.concurrency` connections to each
/// sandbox and each file that is open on an overlay.
fn raise_descriptor_limit() {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
