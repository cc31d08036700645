//! The virtual clock and idle detection with each runtime.
//!
//! Each server in `programs/background` answers one-byte commands with a line: `t` with the time in
//! milliseconds, `w` after a timed wait of 50 ms, and `j` at once. After `j`, a job passes through
//! other threads, Redis and the interceptor, and then sends a second line. A digit starts the same
//! job after that many sleeps of 700 ms.
//!
//! `JOB_COUNT=10000` with `--nocapture` measures the false idle rate and the cost of a check.

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant, UNIX_EPOCH};

use rustix::net::{RecvFlags, recv};
use shadowtee_config::ServiceConfig;
use shadowtee_sandbox::{Sandbox, SandboxSpec, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::late_work::check_late_jobs;
use crate::scenario::get_program_path;
use crate::support::*;
use crate::to_text;

const DEFAULT_JOB_COUNT: usize = 300;
const FINISHED_LINE: &[u8] = b"finished\n";

/// Reads no byte beyond the line.
pub async fn read_line(stream: &mut TcpStream) -> String {
    let mut line = String::new();
    loop {
        match timeout(TIMEOUT, stream.read_u8()).await.unwrap().unwrap() {
            b'\n' => return line,
            byte => line.push(byte.into()),
        }
    }
}

async fn send_command(stream: &mut TcpStream, command: u8) -> String {
    stream.write_u8(command).await.unwrap();
    read_line(stream).await
}

pub fn build_service_config(command: &[&str], mounts: &[&Path]) -> ServiceConfig {
    ServiceConfig {
        command: command.iter().map(|&word| word.into()).collect(),
        mounts: mounts.iter().map(Into::into).collect(),
        port: 80,
        ..ServiceConfig::default()
    }
}

async fn check_server(command: &[&str], mounts: &[&Path]) {
    let config = build_service_config(command, mounts);
    check_late_jobs(&config).await;
    for clock_start in [Some(parse_time(PAST_TIME)), None] {
        let egress = format!("origins = ['http://pay.test']{REDIS}");
        let spec = SandboxSpec { clock_start, ..build_sandbox_spec(&egress) };
        let (sandbox, mut events) = Sandbox::create(spec).await.unwrap();
        // Dropping a call answers it with status 501.
        tokio::spawn(async move { while events.receive().await.is_some() {} });
        let service = Service::start(&sandbox, &config, Vec::new()).await.unwrap();
        let mut stream = service.connect().await.unwrap();
        if clock_start.is_some() {
            check_clock(&sandbox, &mut stream).await;
        }
        check_idle_detection(&sandbox, &mut stream).await;
    }
}

async fn check_clock(sandbox: &Sandbox, stream: &mut TcpStream) {
    for time in [FUTURE_TIME, PAST_TIME].map(parse_time) {
        sandbox.set_clock(time, Some(time));
        let expected_milliseconds = time.duration_since(UNIX_EPOCH).unwrap().as_millis();
        assert_eq!(send_command(stream, b't').await, expected_milliseconds.to_string());
        sandbox.set_clock(time, None);
        // The first wait may load modules, which would hide that it expires at once.
        for _ in 0..2 {
            let start_time = Instant::now();
            assert_eq!(send_command(stream, b'w').await, "expired");
            assert!(start_time.elapsed() >= Duration::from_millis(48));
        }
    }
}

#[allow(clippy::print_stdout, reason = "it reports a measurement")]
async fn check_idle_detection(sandbox: &Sandbox, stream: &mut TcpStream) {
    let job_count =
        std::env::var("JOB_COUNT").map_or(DEFAULT_JOB_COUNT, |text| text.parse().unwrap());
    let (mut false_idle_count, mut check_durations) = (0, Vec::new());
    for _ in 0..job_count {
        assert_eq!(send_command(stream, b'j').await, "accepted");
        assert!(sandbox.wait_until_idle(TIMEOUT).await);
        let flags = RecvFlags::PEEK | RecvFlags::DONTWAIT;
        let length = recv(&*stream, &mut [0; FINISHED_LINE.len()], flags).map(|(length, _)| length);
        false_idle_count += usize::from(length != Ok(FINISHED_LINE.len()));
        assert_eq!(read_line(stream).await, "finished");
        let start_time = Instant::now();
        assert!(sandbox.wait_until_idle(TIMEOUT).await);
        check_durations.push(start_time.elapsed());
    }
    check_durations.sort();
    let [median, p99] = [50, 99].map(|percentile| check_durations[job_count * percentile / 100]);
    let name = std::thread::current().name().map(String::from).unwrap_or_default();
    println!(
        "{name}: {false_idle_count} of {job_count} false; a check takes {median:?}, p99 {p99:?}"
    );
    assert_eq!(false_idle_count, 0);
}

fn run_compiler(command: &mut Command) {
    get_successful_stdout(&command.output().unwrap());
}

#[tokio::test]
async fn python_follows_the_clock_and_is_busy_until_its_job_ends() {
    let source = get_program_path("background/server.py");
    check_server(&[PYTHON, &to_text(&source)], &[&source]).await;
}

#[tokio::test]
async fn node_follows_the_clock_and_is_busy_until_its_job_ends() {
    let (node, source) = (crate::find_node(), get_program_path("background/server.cjs"));
    check_server(&[&to_text(&node), &to_text(&source)], &[&node, &source]).await;
}

#[tokio::test]
async fn java_follows_the_clock_and_is_busy_until_its_job_ends() {
    let source = get_program_path("background/Server.java");
    check_server(&["java", &to_text(&source)], &[&source]).await;
}

#[tokio::test]
async fn static_go_follows_the_clock_and_is_busy_until_its_job_ends() {
    let workspace = Workspace::create(User::Root);
    let (source, program) =
        (get_program_path("background/server.go"), workspace.path().join("server"));
    let mut command = Command::new("go");
    command.env("CGO_ENABLED", "0").env("GOCACHE", workspace.path().join("cache"));
    run_compiler(command.args(["build", "-o"]).args([&program, &source]));
    check_server(&[&to_text(&program)], &[&program]).await;
}

#[tokio::test]
async fn rust_follows_the_clock_and_is_busy_until_its_job_ends() {
    let workspace = Workspace::create(User::Root);
    let (source, program) =
        (get_program_path("background/server.rs"), workspace.path().join("server"));
    run_compiler(
        Command::new("rustc").args(["--edition=2024", "-O", "-o"]).args([&program, &source]),
    );
    check_server(&[&to_text(&program)], &[&program]).await;
}
