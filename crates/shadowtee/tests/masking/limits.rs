//! The masker's limits, in a process whose memory and CPU time are capped.

use std::fs::File;
use std::process::{Command, Output};

use crate::Workspace;

const JSON: &str = "application/json";
const MULTIPART: &str = "multipart/mixed;boundary=B";
/// The default `max_body_bytes`.
const BODY_BYTES: usize = 8 << 20;

/// Masks `body` with 192 MiB of data segments. Quadratic time would exceed the 60 CPU seconds.
fn mask_with_caps(content_type: &str, coding: &str, body: &[u8]) -> Output {
    let workspace = Workspace::create();
    workspace.write_file("stdin", body);
    let mut command = Command::new("prlimit");
    command.args([&format!("--data={}", 192 << 20), "--cpu=60", env!("CARGO_BIN_EXE_shadowtee")]);
    command.args(["mask", "--key-file", "masking.key", "--content-type", content_type]);
    command.args(["--content-encoding", coding]).current_dir(workspace.0.path());
    command.stdin(File::open(workspace.0.path().join("stdin")).unwrap()).output().unwrap()
}

/// Compresses `mebibyte_count` MiB of spaces.
fn compress_spaces(mebibyte_count: usize) -> Vec<u8> {
    zstd::encode_all(&*vec![b' '; 1 << 20], 1).unwrap().repeat(mebibyte_count)
}

#[test]
fn refuses_bodies_past_the_limits_under_a_memory_cap() {
    let padding = " ".repeat(BODY_BYTES - (1 << 20));
    let compressed_part =
        [b"--B\r\nContent-Encoding: zstd\r\n\r\n", &*compress_spaces(7), b"\r\n"].concat();
    let nested_strings = (0..100).fold(format!("[{padding}]"), |inner, _| {
        format!("[\"{}\"]", inner.replace('\\', "\\u005c").replace('"', "\\u0022"))
    });
    let nested_parts = (0..100).fold(format!("\r\n{padding}"), |inner, level| {
        format!("Content-Type: multipart/mixed; boundary={level}x\r\n\r\n--{level}x\r\n{inner}\r\n--{level}x--")
    });
    let incompressible: Vec<_> =
        (0..1_u32 << 17).flat_map(|index| index.wrapping_mul(0x9e37_79b9).to_le_bytes()).collect();
    let large = [zstd::encode_all(&*incompressible, 1).unwrap(), compress_spaces(4096)].concat();
    let cases: [(_, _, Vec<u8>, _); 11] = [
        (JSON, "", vec![b' '; 33 << 20], "exceeds 33554432 bytes"),
        (JSON, "zstd", large, "exceeds 33554432 bytes"),
        (JSON, "zstd", compress_spaces(100), "exceeds 8388608 bytes"),
        (JSON, "zstd,zstd", zstd::encode_all(&*compress_spaces(100_000), 1).unwrap(), "exceeds"),
        (JSON, "", vec![b'['; BODY_BYTES], "nesting exceeds"),
        ("text/xml", "", "<a>".repeat(BODY_BYTES / 3).into(), "nesting exceeds"),
        (JSON, "", nested_strings.into(), "nested encodings"),
        ("text/plain", "", format!("%{}41{padding}", "25".repeat(200)).into(), "nested encodings"),
        (MULTIPART, "", format!("--B\r\n{nested_parts}\r\n--B--").into(), "nested encodings"),
        (MULTIPART, "", [&*compressed_part.repeat(1000), b"--B--"].concat(), "nested encodings"),
        (MULTIPART, "", format!("--B\n{}\n--B--", "a:\n".repeat(BODY_BYTES / 3)).into(), "headers"),
    ];
    for (index, (content_type, coding, body, expected)) in cases.into_iter().enumerate() {
        let output = mask_with_caps(content_type, coding, &body);
        let error = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "case {index}: {error}");
        assert!(
            error.contains("masking_limit") && error.contains(expected),
            "case {index}: {error}"
        );
    }
}

#[test]
fn masks_the_largest_bodies_under_a_memory_cap() {
    let half = BODY_BYTES / 2;
    for (content_type, body) in [
        ("text/plain", "Zx".repeat(half)),
        (JSON, format!("0.{}", "12".repeat(half))),
        (JSON, format!("{{\"{}\":[{}true]}}", "_".repeat(half), "true,".repeat(half / 5))),
    ] {
        let output = mask_with_caps(content_type, "", body.as_bytes());
        assert!(
            output.status.success(),
            "{:.8}: {}",
            body,
            String::from_utf8_lossy(&output.stderr)
        );
        assert_eq!(output.stdout.len(), body.len());
    }
}
