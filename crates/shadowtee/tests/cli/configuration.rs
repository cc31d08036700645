use std::fs;
use std::os::unix::fs::chown;
use std::process::Command;

use shadowtee_config::Config;
use shadowtee_testing::{assert_contains, run_expecting};

use crate::build_command;

#[test]
fn bad_configuration_error_names_the_file_key_and_value() {
    let directory = tempfile::tempdir().unwrap();
    for (text, key, value) in [
        ("[cluster]\nshard_count = \"two\"", "cluster.shard_count", "\"two\""),
        ("[cluster]\nshard_count = 0", "cluster.shard_count", "value 0"),
        ("[cluster]\nshards = 3", "cluster.shards", "shards = 3"),
        ("[capture]\nsample_ratio = 5.0", "capture.sample_ratio", "5.0"),
        ("[storage]\nclosing_lag = \"soon\"", "storage.closing_lag", "soon"),
        ("[replay]\ncandidate = \"v3\"", "replay.candidate", "v3"),
        ("[gateway.edge]\nlisten = \"edge\"", "gateway.edge.listen", "\"edge\""),
        ("[worker.\"../escape\"]", "worker", "../escape"),
        (
            "[controller.a]\naddress = \"a:1\"\nui_listen = \"0.0.0.0:80\"",
            "controller.a.ui_listen",
            "0.0.0.0:80",
        ),
    ] {
        fs::write(directory.path().join("bad.toml"), text).unwrap();
        let error = run_expecting(
            2,
            &mut build_command(directory.path(), &["status", "--config", "bad.toml"]),
        );
        for expected in ["bad.toml", &format!("`{key}`"), value] {
            assert_contains(&error, expected);
        }
    }
}

#[test]
fn starter_configuration_passes_doctor_and_is_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let run =
        |status, arguments| run_expecting(status, &mut build_command(directory.path(), arguments));
    assert_contains(&run(0, &["doctor"]), "use `shadowtee init`");
    run(0, &["init"]);
    let key = fs::read(directory.path().join("masking.key")).unwrap();
    let run_git = |arguments: &[&str]| {
        run_expecting(0, Command::new("git").args(arguments).current_dir(directory.path()))
    };
    run_git(&["init", "--quiet"]);
    let untracked = run_git(&["ls-files", "--others", "--exclude-standard"]);
    assert_eq!(untracked, ".gitignore\npolicy.toml\nshadowtee.toml\n");
    assert_contains(&run(2, &["init"]), "already initialized");
    assert_eq!(fs::read(directory.path().join("masking.key")).unwrap(), key);

    fs::write(directory.path().join("shadowtee.toml"), "").unwrap();
    assert_contains(&run(0, &["doctor"]), "set capture.session_key");
    fs::remove_file(directory.path().join("masking.key")).unwrap();
    assert_contains(&run(1, &["doctor"]), "FAILED   masking key");

    for name in ["shadowtee.toml", "policy.toml"] {
        fs::remove_file(directory.path().join(name)).unwrap();
    }
    assert_contains(&run(0, &["init"]), "belongs to an existing cluster");
    assert!(["masking.key", "policy.toml"].iter().all(|it| !directory.path().join(it).exists()));
}

#[test]
fn files_that_root_creates_belong_to_the_owner_of_their_directory() {
    const SERVICE_ID: u32 = 4242;
    let directory = tempfile::tempdir().unwrap();
    chown(&directory, Some(SERVICE_ID), Some(SERVICE_ID)).expect("this test must run as root");
    let run = |arguments| run_expecting(0, &mut build_command(directory.path(), arguments));
    run(&["init"]);
    fs::remove_file(directory.path().join("credentials/ui-read.token")).unwrap();
    run(&["init"]);
    run(&["key", "generate", "new.key"]);
    let mut find = Command::new("find");
    find.arg(directory.path()).args(["-not", "-uid", &SERVICE_ID.to_string()]);
    assert_eq!(run_expecting(0, &mut find), "");
}

#[test]
fn starter_examples_are_valid_however_the_file_is_saved() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("shadowtee.toml");
    let lines = include_str!("../../templates/shadowtee.toml").lines().map(|line| {
        let example =
            line.strip_prefix("# ").filter(|rest| rest.starts_with('[') || rest.contains(" = "));
        example.unwrap_or(line)
    });
    let lines: Vec<_> = lines.collect();
    let configs = [lines.join("\n"), format!("\u{feff}{}", lines.join("\r\n"))].map(|text| {
        fs::write(&path, text).unwrap();
        Config::load(&path).unwrap()
    });
    assert_eq!(configs[0].services.len(), 2);
    assert_eq!(format!("{:?}", configs[0]), format!("{:?}", configs[1]));
}

#[test]
fn completions_name_the_commands() {
    let directory = tempfile::tempdir().unwrap();
    assert_contains(
        &run_expecting(0, &mut build_command(directory.path(), &["completions", "bash"])),
        "teardown",
    );
}

#[test]
fn setup_refuses_root_if_the_nodes_have_another_user() {
    let directory = tempfile::tempdir().unwrap();
    let run =
        |status, arguments| run_expecting(status, &mut build_command(directory.path(), arguments));
    run(0, &["init"]);
    let data_directory = directory.path().join("data");
    fs::create_dir(&data_directory).unwrap();
    chown(&data_directory, Some(65534), None).expect("this test must run as root");
    assert_contains(&run(2, &["setup", "--duration", "1s"]), "run the command as that user");
    assert_eq!(fs::read_dir(data_directory).unwrap().count(), 0);
}
