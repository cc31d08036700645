//! The example checkout system. It is built with `shadowtee` so that `shadowtee demo` finds it
//! in the same directory, however the two were installed.

use std::process::ExitCode;

use shadowtee_logging::print_diagnostic;

fn main() -> ExitCode {
    example_checkout::run_command_line().unwrap_or_else(|error| {
        print_diagnostic!("error: {error:#}");
        ExitCode::from(2)
    })
}
