//! Compiles the extension once for each major version of PostgreSQL. It needs no headers.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=extension");
    // These configure the Cargo example through which the extension is linted.
    println!(r#"cargo::rustc-check-cfg=cfg(postgres, values("14", "15", "16", "17", "18"))"#);
    println!("cargo::rustc-check-cfg=cfg(embedded)");
    println!(r#"cargo::rustc-cfg=postgres="18""#);
    let read_variable = |name| env::var(name).expect("cargo sets the variable");
    let compilers = Vec::from_iter((14..=18).map(|major_version| {
        let mut command = Command::new(read_variable("RUSTC"));
        command
            .args(["extension/lib.rs", "--crate-type=cdylib", "--edition=2024", "--cfg=embedded"])
            .arg(format!("--cfg=postgres=\"{major_version}\""))
            .args(["-Copt-level=2", "-Cpanic=abort", "-Clto", "-Cstrip=symbols"])
            .args(["--target", &read_variable("TARGET")])
            .args(env::var("RUSTC_LINKER").map(|linker| format!("-Clinker={linker}")))
            .arg("-o")
            .arg(Path::new(&read_variable("OUT_DIR")).join(format!("branch{major_version}.so")));
        (major_version, command.spawn().expect("cannot run rustc"))
    }));
    for (major_version, mut compiler) in compilers {
        let status = compiler.wait().expect("cannot wait for rustc");
        assert!(status.success(), "rustc ended with {status} for PostgreSQL {major_version}");
    }
}
