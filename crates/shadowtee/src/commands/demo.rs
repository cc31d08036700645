//! `shadowtee demo`

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::process::{Command, ExitCode};

use anyhow::Context;

/// Shadows an example checkout with a whole cluster on this machine.
#[derive(clap::Args)]
#[command(disable_help_flag = true)]
pub struct Arguments {
    /// See `shadowtee demo --help`.
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    options: Vec<OsString>,
}

/// The demo belongs to the example, which uses shadowtee as any user would.
pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let program = std::env::current_exe()?.with_file_name("shadowtee-example");
    let error = Command::new(&program).arg0("shadowtee").arg("demo").args(arguments.options).exec();
    Err(error).with_context(|| {
        format!("cannot run {}, which is built and installed with shadowtee", program.display())
    })
}
