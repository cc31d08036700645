//! `shadowtee diff`

use std::process::Command;

/// Runs `shadowtee diff` with `arguments` in a directory with `files`. Returns the exit status, and
/// stdout followed by stderr.
fn run_diff(files: &[(&str, impl AsRef<[u8]>)], arguments: &str) -> (i32, String) {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in files {
        std::fs::write(directory.path().join(name), content).unwrap();
    }
    let mut command = Command::new(env!("CARGO_BIN_EXE_shadowtee"));
    let output =
        command.current_dir(&directory).arg("diff").args(arguments.split(' ')).output().unwrap();
    (
        output.status.code().unwrap(),
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
    )
}

#[test]
fn exits_with_0_on_a_match_and_1_on_a_difference() {
    let files = [
        ("a", r#"{"n":1,"total":5}"#),
        ("b", "\u{feff}{\"total\": 5.0,\r\n\"n\": 1}"),
        ("c", r#"{"n":1,"total":6}"#),
    ];
    assert_eq!(run_diff(&files, "a b"), (0, "match\n".into()));
    let expected = "response: body.total changed\n  production  5\n  candidate   6\nmismatch\n";
    assert_eq!(run_diff(&files, "a c"), (1, expected.into()));
}

#[test]
fn an_empty_body_differs_from_every_document() {
    for document in ["{}", "[]", "null", "\"\""] {
        let files = [("a", document), ("empty", "")];
        assert_eq!(run_diff(&files, "a empty").0, 1, "{document}");
        assert_eq!(run_diff(&files, "empty a").0, 1, "{document}");
        assert_eq!(run_diff(&files, "empty empty").0, 0);
    }
}

#[test]
fn compares_each_media_type_by_field() {
    let cases: [(_, [&[u8]; 3], _); 4] = [
        (
            "multipart/related",
            [
                b"--x\r\nA: b\r\n\r\n1\r\n--x--",
                b"Preamble\r\n--yy\r\nA: b\r\n\r\n1\r\n--yy--",
                b"--x\r\nA: b\r\n\r\n2\r\n--x--",
            ],
            "body.part.content",
        ),
        (
            "text/event-stream",
            [
                b"event: a\ndata: {\"n\":1}\n\ndata: [DONE]\n\n",
                b": ping\r\rdata:{\"n\":\r\ndata: 1}\r\nevent:a\r\n\r\ndata: [DONE]\n\n",
                b"event: a\ndata: {\"n\":2}\n\ndata: [DONE]\n\n",
            ],
            "body[].n",
        ),
        (
            "application/msgpack",
            [b"\x82\xa1m\x05\xa1n\x01", b"\x82\xa1n\xcc\x01\xa1m\x05", b"\x82\xa1m\x05\xa1n\x02"],
            "body.n",
        ),
        (
            "application/x-protobuf",
            [b"\x08\x01\x12\x02\x18\x05", b"\x12\x02\x18\x05\x08\x01", b"\x08\x01\x12\x02\x18\x06"],
            "body.f2.f3",
        ),
    ];
    for (content_type, [original, equivalent, changed], field) in cases {
        let files = [("a", original), ("b", equivalent), ("c", changed)];
        let run = |names| run_diff(&files, &format!("--content-type {content_type} {names}"));
        assert_eq!(run("a b"), (0, "match\n".into()), "{content_type}");
        let (status, output) = run("a c");
        assert!(status == 1 && output.contains(&format!("{field} changed")), "{output}");
    }
}

#[test]
fn exits_with_2_and_names_a_file_that_is_missing_or_invalid() {
    let files = [("a.json", "{}"), ("b.json", "{\n\"a\" 1}")];
    for (arguments, expected) in
        [("a.json c.json", "cannot read c.json"), ("a.json b.json", "b.json: invalid JSON")]
    {
        let (status, output) = run_diff(&files, arguments);
        assert!(status == 2 && output.contains(expected), "{status} {output}");
    }
}

#[test]
fn applies_rules_and_the_control() {
    let files = [
        ("a", r#"{"id":1,"tags":[1,2]}"#),
        ("b", r#"{"id":1000000001,"tags":[2,1]}"#),
        ("c", r#"{"id":1000000002,"tags":[1,2]}"#),
        ("rules.toml", "[[compare.rule]]\naction = 'unordered'\nfield = 'body.tags'"),
        ("bad.toml", "[[compare.rule]]\naction = 'accept'\nfield = 'body'"),
    ];
    assert_eq!(run_diff(&files, "a b --control c").0, 1);
    assert_eq!(run_diff(&files, "a b --config rules.toml").0, 1);
    assert_eq!(run_diff(&files, "a b --control c --config rules.toml").0, 0);
    let (status, output) = run_diff(&files, "a b --config bad.toml");
    assert!(status == 2 && output.contains("compare.rule[0].reason"), "{output}");
}
