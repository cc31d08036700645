//! `shadowtee sandbox exec` as a user sees it.

use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};

use rustix::process::Signal;

use crate::canaries::enter_test_network;
use crate::support::*;
use shadowtee_testing::processes::{ChildGuard, list_process_tree};

#[test]
fn passes_input_output_and_exit_status_through() {
    for user in USERS {
        let workspace = Workspace::create(user);
        let mut command = workspace.create_exec_command(&[]);
        command.args([
            "sh",
            "-c",
            "cat /dev/stdin >/dev/stdout; head -c 3000000 /dev/zero; echo error >&2; exit 7",
        ]);
        let mut child = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        child.stdin.take().unwrap().write_all(b"\xff input").unwrap();
        let output = child.wait_with_output().unwrap();
        assert_eq!((output.status.code(), get_stderr(&output).as_str()), (Some(7), "error\n"));
        assert!(output.stdout == [&b"\xff input"[..], &vec![0; 3_000_000]].concat());
        assert_eq!(workspace.run_script(&[], "kill -SEGV $$").status.code(), Some(128 + 11));
    }
}

#[test]
fn forwards_sigterm_to_the_command() {
    let workspace = Workspace::create(User::Root);
    let mut command = workspace.create_exec_command(&[]);
    command.args(["sh", "-c", "trap 'exit 5' TERM; echo ready; sleep 600 & wait"]);
    let mut child = ChildGuard(command.stdout(Stdio::piped()).spawn().unwrap());
    BufReader::new(child.0.stdout.as_mut().unwrap()).read_line(&mut String::new()).unwrap();
    list_process_tree(child.0.id())[0].send_signal(Signal::TERM);
    assert_eq!(child.0.wait().unwrap().code(), Some(5));
}

#[test]
fn runs_a_program_given_by_path_without_showing_its_directory() {
    for user in USERS {
        let workspace = Workspace::create(user);
        workspace.write_file("a b,c:d/run", "#!/bin/sh\nls \"${0%/*}\"");
        workspace.write_file("a b,c:d/secret", "");
        let output = workspace.create_exec_command(&[]).arg("./a b,c:d/run").output().unwrap();
        assert_eq!(get_successful_stdout(&output), "run\n");
        let output = workspace.run_script(&["--mount", "a b,c:d", "--workdir", "a b,c:d"], "./run");
        assert_eq!(get_successful_stdout(&output), "run\nsecret\n");
    }
}

#[test]
fn root_can_mount_a_private_directory_but_a_private_file_in_a_public_one_stays_unreadable() {
    let workspace = Workspace::create(User::Root);
    let private_file = workspace.write_file("home/private/source/file", "visible\n");
    private_file.ancestors().take(4).for_each(|path| set_mode(path, 0o700));
    set_mode(&workspace.write_file("home/public/secret", "secret\n"), 0o600);
    set_mode(&workspace.path().join("home"), 0o700);
    let options =
        ["--mount", "home/private", "--mount", "home/public", "--workdir", "home/private"];
    let output = workspace.run_script(
        &options,
        "echo appended >>source/file; cat source/file; ! cat ../public/secret",
    );
    assert_eq!(get_successful_stdout(&output), "visible\nappended\n");
    assert_contains(&get_stderr(&output), "Permission denied");
    assert_eq!(std::fs::read_to_string(private_file).unwrap(), "visible\n");
}

#[test]
fn a_lock_on_a_mounted_file_does_not_reach_the_host() {
    let workspaces = USERS.map(Workspace::create);
    enter_test_network(&workspaces[0]);
    for workspace @ &Workspace { user, .. } in &workspaces {
        let names = ["public/file", "private/file", "private/private-file", "other/mount-point"];
        let paths = names.map(|name| workspace.write_file(name, "contents\n"));
        workspace.write_file("public/sibling", "");
        let bound_path = workspace.write_file("bound", "bound\n");
        rustix::mount::mount_bind(bound_path, &paths[3]).unwrap();
        if user == User::Root {
            set_mode(&paths[2], 0o600);
            set_mode(&workspace.path().join("private"), 0o700);
        }
        let mut options = vec!["--workdir", "."];
        options.extend(names.iter().flat_map(|name| ["--mount", name]));
        let script = r#"for name; do exec {file}<"$name" && flock $file && cat "$name"; done
            ls public; read"#;
        let mut command = workspace.create_exec_command(&options);
        command.args(["bash", "-c", script, "bash"]).args(names);
        let mut child =
            ChildGuard(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let lines = BufReader::new(child.0.stdout.take().unwrap()).lines().take(5);
        let lines = Vec::from_iter(lines.map(Result::unwrap));
        assert_eq!(lines, ["contents", "contents", "contents", "bound", "file"], "{user:?}");
        for path in &paths {
            let result = std::fs::File::open(path).unwrap().try_lock();
            assert!(result.is_ok(), "{user:?} has locked {}", path.display());
        }
        rustix::mount::unmount(&paths[3], rustix::mount::UnmountFlags::DETACH).unwrap();
    }
}

#[test]
fn a_secret_stays_hidden_behind_a_symbolic_link() {
    let workspace = Workspace::create(User::Ordinary);
    workspace.write_file("shadowtee.toml", "masking.key_file = 'key-link'");
    let key_path = workspace.write_file("service/keys/key", "secret");
    workspace.write_file("service/keys/other", "");
    std::os::unix::fs::symlink(key_path, workspace.path().join("key-link")).unwrap();
    std::os::unix::fs::symlink("service", workspace.path().join("alias")).unwrap();
    let output = workspace.run_script(
        &["--config", "shadowtee.toml", "--mount", "alias", "--workdir", "alias"],
        "ls keys",
    );
    assert_eq!(get_successful_stdout(&output), "other\n");
}

#[test]
fn refuses_a_secret_with_a_second_hard_link() {
    let workspace = Workspace::create(User::Root);
    workspace.write_file("shadowtee.toml", "");
    let link_path = workspace.write_file("service/backup", "secret");
    std::fs::hard_link(link_path, workspace.path().join("masking.key")).unwrap();
    let output = workspace.run_script(
        &["--config", "shadowtee.toml", "--mount", "service", "--workdir", "service"],
        "cat backup",
    );
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0));
    assert_contains(&get_stderr(&output), "masking.key must stay hidden");
}

#[test]
fn refuses_mounts_that_would_defeat_the_sandbox() {
    let workspace = Workspace::create(User::Root);
    workspace.write_file("shadowtee.toml", "");
    workspace.write_file("data/log/segment", "");
    let _listener =
        std::os::unix::net::UnixListener::bind(workspace.path().join("socket")).unwrap();
    for (path, expected) in [
        ("data/log", "stays hidden"),
        ("socket", "only directories and regular files"),
        ("/", "cannot be mounted"),
        ("/proc/self", "cannot be mounted"),
        ("missing", "No such file"),
    ] {
        let output =
            workspace.run_script(&["--config", "shadowtee.toml", "--mount", path], "echo started");
        assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0), "{path}");
        assert_contains(&get_stderr(&output), expected);
    }
}

#[test]
fn reports_a_missing_program() {
    let output = Workspace::create(User::Root)
        .create_exec_command(&[])
        .arg("no-such-program")
        .output()
        .unwrap();
    assert!(!output.status.success());
    assert_contains(&get_stderr(&output), "no-such-program: No such file or directory");
}

#[test]
fn does_not_start_without_user_namespaces() {
    // The limit belongs to a user namespace of this test's own, and `unshare` uses it up.
    let script = "echo 1 >/proc/sys/user/max_user_namespaces; \
                  exec unshare --map-user 1000 --map-group 1000 ./shadowtee sandbox exec -- echo started";
    let workspace = Workspace::create(User::Ordinary);
    let output = workspace
        .create_command("unshare")
        .args(["--map-root-user", "sh", "-c", script])
        .output()
        .unwrap();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0));
    assert_contains(&get_stderr(&output), "cannot create a user and a network namespace");
    assert_contains(&get_stderr(&output), "user.max_user_namespaces");
}

#[test]
fn works_as_root_without_cap_sys_admin_and_with_a_private_binary() {
    let workspace = Workspace::create(User::Root);
    let script = "install -m 700 shadowtee private && umask 077 && ./private sandbox exec -- id -u && \
                  setpriv --bounding-set -sys_admin ./private sandbox exec -- id -u";
    let output = workspace.create_command("sh").args(["-c", script]).output().unwrap();
    assert_eq!(get_successful_stdout(&output), "1000\n1000\n");
}

/// Runs `exec` where `bwrap` is a script that starts with `prologue` and then runs the real one.
fn run_with_changed_bubblewrap(prologue: &str) -> String {
    run_with_replaced_program("bwrap", &format!("{prologue}\nexec /usr/bin/bwrap \"$@\""))
}

/// Runs `exec`, which must fail, where the program `name` is `script`. Returns its standard error.
fn run_with_replaced_program(name: &str, script: &str) -> String {
    let workspace = Workspace::create(User::Root);
    enter_test_network(&workspace);
    workspace.write_file(&format!("bin/{name}"), format!("#!/bin/bash\n{script}"));
    let directory = workspace.path().join("bin");
    get_successful_stdout(
        &Command::new("mount").arg("--bind").arg(directory).arg("/usr/local/bin").output().unwrap(),
    );
    let output = workspace.run_script(&[], "echo started");
    assert_eq!((output.status.code(), output.stdout.len()), (Some(2), 0), "{output:?}");
    get_stderr(&output)
}

#[test]
fn does_not_start_without_the_packet_filter() {
    let stderr = run_with_replaced_program("nft", "cat >/dev/null; echo Not supported >&2; exit 1");
    assert_contains(&stderr, "nftables rules: Not supported. Load the kernel modules nf_tables");
}

#[test]
fn does_not_start_with_an_old_bubblewrap() {
    let stderr = run_with_changed_bubblewrap("[[ $1 == --version ]] && exec echo bubblewrap 0.8.0");
    assert_contains(&stderr, "is bubblewrap 0.8.0. Install bubblewrap 0.12 or later");
}

#[test]
fn the_self_check_detects_a_leaked_descriptor() {
    let stderr = run_with_changed_bubblewrap("exec 50</etc/passwd");
    assert_contains(&stderr, "failed its self-check");
    assert_contains(&stderr, "it inherited [\"/etc/passwd\"]");
}

#[test]
fn the_self_check_detects_a_mount_without_an_overlay() {
    let stderr = run_with_changed_bubblewrap(
        r#"if [[ $1 == --args ]]; then
            descriptor=$2; shift 2
            set -- --args 50 "$@"
            exec 50< <(sed --null-data 's,/merged$,/lower,' <&"$descriptor")
            eval "exec $descriptor<&-"
        fi"#,
    );
    for finding in ["unix socket in a mount", "FIFO in a mount", "file in a mount"] {
        assert_contains(&stderr, &format!("it reached a {finding} on the host"));
    }
}
