//! Virtual timers with each runtime: work behind timers happens at its virtual time, and never by itself.
//!
//! `LATE_JOB_COUNT=1000` with `--nocapture` measures the cost of a step and of an idle check.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use shadowtee_config::ServiceConfig;
use shadowtee_interceptor::InterceptorEvent;
use shadowtee_sandbox::{Sandbox, Service};
use shadowtee_testing::tools::get_tools_path;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::background::{build_service_config, read_line};
use crate::scenario::get_program_path;
use crate::support::*;
use crate::to_text;

const DEFAULT_JOB_COUNT: u32 = 20;
const SLEEP_DURATION: Duration = Duration::from_millis(700);
const WINDOW: Duration = Duration::from_secs(5);
/// Covers rounding, and the short sleeps in which a runtime waits for its own threads.
const TOLERANCE: Duration = Duration::from_millis(50);

#[allow(clippy::print_stdout, reason = "it reports a measurement")]
pub async fn check_late_jobs(config: &ServiceConfig) {
    let egress = format!("origins = ['http://pay.test']{REDIS}");
    let (sandbox, mut events) = Sandbox::create(build_timer_spec(&egress)).await.unwrap();
    tokio::spawn(async move { while events.receive().await.is_some() {} });
    let service = Service::start(&sandbox, config, Vec::new()).await.unwrap();
    let mut stream = service.connect().await.unwrap();
    sandbox.freeze_time();
    let job_count =
        std::env::var("LATE_JOB_COUNT").map_or(DEFAULT_JOB_COUNT, |text| text.parse().unwrap());
    let (mut step_durations, mut check_durations) = (Vec::new(), Vec::new());
    for job_index in 0..job_count {
        let sleep_count = job_index % 4 + 1;
        sandbox.set_clock(parse_time(PAST_TIME), None);
        stream.write_u8(b'0' + sleep_count as u8).await.unwrap();
        let has_line = |stream: &TcpStream| rustix::io::ioctl_fionread(stream).unwrap() >= 9;
        let mut elapsed = step_until(&sandbox, TOLERANCE, || has_line(&stream)).await;
        assert_eq!(read_line(&mut stream).await, "accepted");
        let mut step_times = Vec::new();
        elapsed += step_until(&sandbox, WINDOW, || {
            step_times.push(Instant::now());
            has_line(&stream)
        })
        .await;
        let expected = SLEEP_DURATION * sleep_count;
        assert!(elapsed.abs_diff(expected) <= TOLERANCE, "job {job_index} ended after {elapsed:?}");
        assert_eq!(read_line(&mut stream).await, "finished");
        step_until(&sandbox, WINDOW - elapsed, || false).await;
        step_durations.extend(step_times.windows(2).map(|times| times[1] - times[0]));
        let start_time = Instant::now();
        assert!(sandbox.wait_until_idle(TIMEOUT).await);
        check_durations.push(start_time.elapsed());
    }
    let [step, check] = [step_durations, check_durations].map(|mut durations| {
        durations.sort();
        [50, 99].map(|percentile| durations[durations.len() * percentile / 100])
    });
    let name = std::thread::current().name().map(String::from).unwrap_or_default();
    println!("{name}: median and p99 of a step {step:?}, of a check {check:?}");
}

#[tokio::test]
async fn asyncio_runs_late_jobs_at_their_virtual_time() {
    let source = get_program_path("background/server_asyncio.py");
    check_late_jobs(&build_service_config(&[PYTHON, &to_text(&source)], &[&source])).await;
}

/// The server is this test, run again in the sandbox.
#[test]
fn tokio_runs_late_jobs_at_their_virtual_time() {
    const SERVER_VARIABLE: &str = "IS_TOKIO_SERVER";
    if std::env::var_os(SERVER_VARIABLE).is_some() {
        return serve_with_tokio().unwrap();
    }
    let program = std::env::current_exe().unwrap();
    let command = [&to_text(&program), "tokio_runs_late_jobs_at_their_virtual_time"];
    let mut config = build_service_config(&command, &[&program]);
    config.environment.insert(SERVER_VARIABLE.into(), "true".into());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(check_late_jobs(&config));
}

#[tokio::main(worker_threads = 4)]
async fn serve_with_tokio() -> std::io::Result<()> {
    let call_provider = || async {
        let mut provider = TcpStream::connect("pay.test:80").await?;
        provider.write_all(b"GET / HTTP/1.0\r\nHost: pay.test\r\n\r\n").await?;
        provider.read_to_end(&mut Vec::new()).await
    };
    let listener = TcpListener::bind("127.0.0.1:80").await?;
    loop {
        let (mut client, _) = listener.accept().await?;
        while let Ok(digit) = client.read_u8().await {
            client.write_all(b"accepted\n").await?;
            for _ in b'0'..digit {
                tokio::spawn(sleep(SLEEP_DURATION)).await?;
            }
            timeout(Duration::from_millis(1), tokio::spawn(call_provider())).await???;
            client.write_all(b"finished\n").await?;
        }
    }
}

#[tokio::test]
async fn gunicorn_keeps_its_workers_and_each_late_call_follows_its_request() {
    let egress = "[[stub]]\nurl = 'http://pay.test/{index}'\nstatus = 200";
    let (sandbox, mut events) = Sandbox::create(build_timer_spec(egress)).await.unwrap();
    let called_paths = Arc::new(Mutex::new(Vec::new()));
    let recorded_paths = called_paths.clone();
    tokio::spawn(async move {
        while let Some(event) = events.receive().await {
            if let InterceptorEvent::Stubbed { request, .. } = event {
                recorded_paths.lock().unwrap().push(request.path().to_owned());
            }
        }
    });
    let (environment, directory) = (get_tools_path("python"), get_program_path("background"));
    let script = format!(
        "cd {} && exec {}/bin/python -m gunicorn -b 127.0.0.1:80 -w 3 --threads 4 --timeout 2 wsgi",
        directory.display(),
        environment.display()
    );
    let config = build_service_config(&["sh", "-c", &script], &[&environment, &directory]);
    let service = Service::start(&sandbox, &config, Vec::new()).await.unwrap();
    sandbox.freeze_time();
    step_until(&sandbox, WINDOW, || false).await;
    for request_index in 0..10 {
        sandbox.set_clock(parse_time(PAST_TIME), None);
        let mut stream = service.connect().await.unwrap();
        let request = format!("GET /{request_index} HTTP/1.1\r\nHost: service.test\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        if request_index == 5 {
            // This real pause exceeds gunicorn's timeout.
            sleep(Duration::from_secs(3)).await;
        }
        let elapsed = step_until(&sandbox, WINDOW, || is_readable(&stream)).await;
        assert_eq!(elapsed, Duration::from_millis(101));
        step_until(&sandbox, WINDOW, || false).await;
        let paths = std::mem::take(&mut *called_paths.lock().unwrap());
        assert_eq!(paths, [format!("/{request_index}")]);
    }
    let log = service.take_log_lines().lines.join("\n");
    assert_eq!(log.matches("Booting worker").count(), 3, "{log}");
}
