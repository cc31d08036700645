//! One module per subcommand. Each has an `Arguments` type and a `run` function.
//!
//! `run` is synchronous and is called while the process has one thread, so each command chooses
//! its own runtime, and the sandbox's helpers can enter namespaces.

pub mod options;
mod output;
mod ownership;
mod progress;
mod proxy;
mod replicas;
mod sampling;
pub mod shutdown;

use std::process::ExitCode;

/// Declares the subcommands. A variant's help text is the documentation of its `Arguments`.
macro_rules! define_commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($variant($module::Arguments),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<ExitCode> {
                match self {
                    $(Self::$variant(arguments) => $module::run(arguments),)*
                }
            }
        }
    };
}

mod agent;
mod apply;
mod calibrate;
mod capture;
mod completions;
mod controller;
mod demo;
mod diff;
mod doctor;
mod export;
mod gateway;
mod init;
mod json_lines;
mod key;
mod ledger;
mod log;
mod mask;
mod policy;
mod ready;
mod recorder;
mod replay;
mod report;
mod run;
mod sandbox;
mod scan;
mod setup;
mod shard;
mod snapshot;
mod status;
mod teardown;
mod test;
mod up;
mod worker;

define_commands! {
    Agent => agent,
    Apply => apply,
    Calibrate => calibrate,
    Capture => capture,
    Completions => completions,
    Controller => controller,
    Demo => demo,
    Diff => diff,
    Doctor => doctor,
    Export => export,
    Gateway => gateway,
    Init => init,
    Key => key,
    Ledger => ledger,
    Log => log,
    Mask => mask,
    Policy => policy,
    Ready => ready,
    Recorder => recorder,
    Replay => replay,
    Report => report,
    Run => run,
    Sandbox => sandbox,
    Scan => scan,
    Setup => setup,
    Shard => shard,
    Snapshot => snapshot,
    Status => status,
    Teardown => teardown,
    Test => test,
    Up => up,
    Worker => worker,
}

impl Command {
    pub fn for_helper(helper: shadowtee_sandbox::helpers::Helper) -> Self {
        Self::Sandbox(sandbox::Arguments::for_helper(helper))
    }

    /// Whether the command runs unattended and leaves orphaned processes to PID 1.
    pub fn creates_orphans(&self) -> bool {
        self.is_long_running() && matches!(self, Self::Snapshot(_) | Self::Up(_) | Self::Worker(_))
    }

    /// Whether the command runs unattended, so that it must never wait for a reader of its output.
    pub fn is_long_running(&self) -> bool {
        match self {
            Self::Agent(_) | Self::Gateway(_) | Self::Log(_) | Self::Recorder(_) => true,
            Self::Up(_) | Self::Worker(_) => true,
            Self::Controller(arguments) => arguments.starts_node(),
            Self::Snapshot(arguments) => arguments.builds_snapshots(),
            _ => false,
        }
    }
}
