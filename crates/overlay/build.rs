//! Compiles the preloaded library, which the crate embeds.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=preload");
    let read_variable = |name| env::var(name).expect("cargo sets the variable");
    let mut command = Command::new(read_variable("RUSTC"));
    command
        .args(["preload/lib.rs", "--crate-type=cdylib", "--edition=2024", "--cfg=embedded"])
        .args(["-Copt-level=2", "-Cpanic=abort", "-Clto", "-Cstrip=symbols"])
        .args(["--target", &read_variable("TARGET")])
        .args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
        .arg("-o")
        .arg(Path::new(&read_variable("OUT_DIR")).join("preload.so"));
    let status = command.status().expect("cannot run rustc");
    assert!(status.success(), "cannot compile preload/lib.rs: rustc ended with {status}");
}
