//! The interpreters and packages that `make test-dependencies` installs.

use std::path::{Path, PathBuf};
use std::process::Command;

/// Returns the path of `name` in the repository's `.tools` directory.
pub fn get_tools_path(name: &str) -> PathBuf {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools").join(name);
    path.canonicalize().expect("run `make test-dependencies` first")
}

/// Returns the path of Node.js.
pub fn find_node() -> PathBuf {
    crate::run_expecting(0, Command::new("node").args(["--print", "process.execPath"]))
        .trim()
        .into()
}
