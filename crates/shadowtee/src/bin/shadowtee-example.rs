//! The example checkout system. It is built with `shadowtee` so that `shadowtee demo` finds it
//! in the same directory, however the two were installed.

fn main() -> anyhow::Result<std::process::ExitCode> {
    example_checkout::run_command_line()
}
