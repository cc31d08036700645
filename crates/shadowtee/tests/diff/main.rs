//! `shadowtee diff`

use std::process::Command;

/// Runs `shadowtee diff` with `arguments` in a directory with `files`. Returns the exit status, and
/// stdout followed by stderr.
fn run_diff(files: &[(&str, &str)], arguments: &str) -> (i32, String) {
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
