//! Requests and services that a branch of production's state cannot serve as it is.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use shadowtee_testing::assert_contains;

use crate::cluster::{build_command, wait_until};
use crate::fixture::{BINARY, find_system_programs};
use crate::run_fixture::{FOLLOW, RunFixture};

/// Sends each of `paths` in a session of that name, after a price change that no request makes.
fn send_after_price_changes(fixture: &RunFixture, paths: &[&str]) {
    for path in paths {
        fixture.execute("UPDATE items SET price = price * 2");
        fixture.post(&path[1..], &[path]);
    }
}

#[test]
fn a_route_with_a_temporary_table_or_a_truncation_is_compared_on_private_databases() {
    let fixture = RunFixture::start(FOLLOW);
    let paths = ["/scratch", "/total", "/clear", "/clear", "/scratch"];
    send_after_price_changes(&fixture, &paths);
    let format_verdicts = |verdict| paths.map(|path| format!("{} {verdict}", &path[1..]));
    assert_eq!(fixture.wait_for_verdicts("1", 5), format_verdicts("match"));
    wait_until(|| {
        let status = fixture.read_output(&["status"]);
        let expected = "overlay, with private databases because a branch does not support";
        status.contains(expected).then_some(()).ok_or(status)
    });
    assert!(!fixture.read_stderr("first").contains("starting again"));
    fixture.replay_again("faulty");
    assert_eq!(fixture.wait_for_verdicts("2", 5), format_verdicts("mismatch"));
}

#[test]
fn every_request_sees_what_the_service_wrote_as_it_started() {
    let fixture = RunFixture::start(FOLLOW);
    send_after_price_changes(&fixture, &["/seeded"; 3]);
    fixture.wait_for_verdicts("1", 3);
    for (run, candidate) in [("2", "seeding"), ("3", "self_migrating")] {
        fixture.replay_again(candidate);
        assert_eq!(fixture.wait_for_verdicts(run, 3), ["seeded match"; 3], "{candidate}");
    }
}

#[test]
fn after_a_change_that_the_migration_refuses_requests_run_on_the_snapshot() {
    let fixture = RunFixture::start(FOLLOW);
    send_after_price_changes(&fixture, &["/total"]);
    fixture.execute("UPDATE items SET price = 1000");
    fixture.post("visitor", &["/visit", "/visit"]);
    fixture.post("reader", &["/total"]);
    fixture.wait_for_verdicts("1", 4);
    fixture.replay_again("constrained");
    let expected = ["total match", "visitor match", "visitor match", "reader state"];
    assert_eq!(fixture.wait_for_verdicts("2", 4), expected);
    assert_contains(&fixture.read_output(&["report"]), "schema refuses a change of production");
}

#[test]
fn a_release_without_branches_gives_verdicts_and_doctor_and_status_name_it() {
    let (programs, directory) = (find_system_programs(), tempfile::tempdir_in("/tmp").unwrap());
    let bin_directory = directory.path().join("bin");
    fs::create_dir(&bin_directory).unwrap();
    for entry in fs::read_dir(&programs.bin_directory).unwrap().map(Result::unwrap) {
        symlink(entry.path(), bin_directory.join(entry.file_name())).unwrap();
    }
    let (path, version) = (bin_directory.join("postgres"), format!("{}.1", programs.major_version));
    let script = format!(
        "#!/bin/sh\n[ \"$1\" = --version ] || exec {:?} \"$@\"\necho 'postgres (PostgreSQL) {version}'\n",
        programs.get_path("postgres")
    );
    fs::remove_file(&path).unwrap();
    fs::write(&path, script).unwrap();
    for path in [directory.path(), &path] {
        fs::set_permissions(path, PermissionsExt::from_mode(0o755)).unwrap();
    }

    let fixture = RunFixture::start(&format!("{FOLLOW}database.bin_directory = {bin_directory:?}"));
    send_after_price_changes(&fixture, &["/total", "/visit", "/total"]);
    assert_eq!(fixture.wait_for_verdicts("1", 3), ["total match", "visit match", "total match"]);
    wait_until(|| {
        let status = fixture.read_output(&["status"]);
        status.contains("because the database cannot have branches").then_some(()).ok_or(status)
    });
    let doctor = build_command(BINARY).arg("doctor").current_dir(fixture.path()).output().unwrap();
    let output = String::from_utf8(doctor.stdout).unwrap();
    assert_contains(
        output.lines().find(|line| line.starts_with("warning  branches")).unwrap(),
        &version,
    );
}
