//! The commands `key`, `mask`, `policy` and `scan`, and masking on a whole cluster.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a test")]

#[allow(dead_code)]
#[path = "../replay/cluster.rs"]
mod cluster;
mod drafts;
mod limits;
mod pipeline;
mod policy;
#[allow(dead_code)]
#[path = "../database/production.rs"]
mod production;
mod scan;
mod setup;

use std::fs::{self, File};
use std::process::Command;

use shadowtee_testing::write_fixed_key;
use tempfile::TempDir;

/// A working directory with the key file `masking.key`.
struct Workspace(TempDir);

impl Workspace {
    fn create() -> Self {
        let workspace = Self(TempDir::new().unwrap());
        workspace.write_file("stdin", "");
        write_fixed_key(workspace.0.path());
        workspace
    }

    fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.0.path().join(name), content).unwrap();
    }

    /// Runs `shadowtee` on the file `stdin`, asserts its exit status, and returns its stdout.
    #[track_caller]
    fn run_command(&self, arguments: &str, expected_status: i32) -> String {
        self.run_arguments(arguments.split(' '), expected_status)
    }

    #[track_caller]
    fn run_arguments<'a>(
        &self,
        arguments: impl Iterator<Item = &'a str>,
        expected_status: i32,
    ) -> String {
        let mut command = Command::new(env!("CARGO_BIN_EXE_shadowtee"));
        command.args(arguments).current_dir(self.0.path());
        let output =
            command.stdin(File::open(self.0.path().join("stdin")).unwrap()).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{output:?}");
        String::from_utf8(output.stdout).unwrap()
    }
}

const MASK_JSON: &str = "mask --key-file masking.key --content-type application/json";

#[test]
fn mask_applies_the_policy_and_writes_nothing_for_a_dropped_body() {
    let workspace = Workspace::create();
    workspace.run_command("key generate masking.key", 2);
    workspace.write_file("policy.toml", "\u{feff}[shared]\r\nkeep = ['response.total']\r\n");
    workspace.write_file("stdin", r#"{"total":123456789,"name":"Margaret"}"#);
    let by_default = workspace.run_command(MASK_JSON, 0);
    assert!(!by_default.contains("123456789") && !by_default.contains("Margaret"), "{by_default}");
    let by_policy =
        workspace.run_command(&format!("{MASK_JSON} --policy policy.toml --response"), 0);
    assert_eq!(by_policy, format!(r#"{{"total":123456789{}"#, &by_default[18..]));
    assert_eq!(workspace.run_command(&format!("{MASK_JSON} --content-encoding gzip"), 1), "");
}
