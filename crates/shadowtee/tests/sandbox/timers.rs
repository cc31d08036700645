//! Virtual timers. `tests/languages` repeats them with the late work of each runtime.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use shadowtee_capture::{CaptureId, Failure, Outcome, Response};
use shadowtee_config::ServiceConfig;
use shadowtee_interceptor::InterceptorEvent;
use shadowtee_sandbox::{ProcessSpec, Sandbox, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::support::*;

const DAY: Duration = Duration::from_hours(24);
const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

async fn create_frozen_sandbox() -> Sandbox {
    let (sandbox, _) = Sandbox::create(build_timer_spec("")).await.unwrap();
    sandbox.freeze_time();
    sandbox
}

fn compile_timed_waits(workspace: &Workspace, compiler: &str, option: &str) -> PathBuf {
    let source = workspace.write_file("timed_waits.c", include_str!("programs/timed_waits.c"));
    let (program, mut command) = (workspace.path().join(compiler), Command::new(compiler));
    command.args([option, "-O2", "-Wall", "-Werror", "-pthread", "-o"]).args([&program, &source]);
    get_successful_stdout(&command.output().unwrap());
    program
}

fn build_timed_waits_spec(program: &Path, timeout_ms: u32, tolerance_ms: u32) -> ProcessSpec {
    ProcessSpec {
        mounts: vec![program.into()],
        follows_virtual_timers: true,
        ..build_shell_spec(&format!("exec {} {timeout_ms} {tolerance_ms} 2>&1", program.display()))
    }
}

#[tokio::test]
async fn every_timed_wait_ends_on_the_first_millisecond_after_its_virtual_deadline() {
    let workspace = Workspace::create(User::Root);
    for (compiler, option) in [("gcc", "-pie"), ("musl-gcc", "-static")] {
        let program = compile_timed_waits(&workspace, compiler, option);
        // A real timer would not fire in the first run, and would fire during a pause of the second.
        for (timeout_ms, real_pause_ms) in [(100_000, 0), (3, 10)] {
            let sandbox = create_frozen_sandbox().await;
            let spec = build_timed_waits_spec(&program, timeout_ms, 0);
            let mut process = sandbox.spawn_process(spec).await.unwrap();
            let (mut stdout, mut output) = (process.take_stdout().unwrap(), String::new());
            step_until(&sandbox, DAY, || {
                std::thread::sleep(Duration::from_millis(real_pause_ms));
                is_readable(&stdout)
            })
            .await;
            timeout(TIMEOUT, stdout.read_to_string(&mut output)).await.unwrap().unwrap();
            assert_eq!(output, "passed\n", "{compiler}, {timeout_ms} ms");
        }
    }
}

#[tokio::test]
async fn timers_fire_on_their_own_before_a_freeze_and_after_resuming() {
    let workspace = Workspace::create(User::Root);
    let spec =
        build_timed_waits_spec(&compile_timed_waits(&workspace, "gcc", "-static"), 5, 60_000);
    let resumed_sandbox = create_frozen_sandbox().await;
    resumed_sandbox.advance_time(DAY).await;
    resumed_sandbox.resume_time();
    let (running_sandbox, _) = Sandbox::create(build_timer_spec("")).await.unwrap();
    let (real_sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    for sandbox in [real_sandbox, running_sandbox, resumed_sandbox] {
        assert_eq!(get_successful_stdout(&run_process(&sandbox, spec.clone()).await), "passed\n");
    }
}

#[tokio::test]
async fn resuming_ends_a_pending_sleep_and_a_spin_on_the_clock() {
    let source = r#"
import os, time
os.write(1, b"x")
time.sleep(0.01)
last_time = start_time = time.monotonic_ns()
while last_time < start_time + 300_000_000:
    assert last_time <= (last_time := time.monotonic_ns())
os.write(2, b"x")
"#;
    let sandbox = create_frozen_sandbox().await;
    let mut process = start_python(&sandbox, source).await;
    let (mut stderr, frozen_time) = (process.take_stderr().unwrap(), sandbox.read_clock());
    assert!(sandbox.wait_until_idle(TIMEOUT).await);
    sleep(SHORT_TIMEOUT).await;
    assert_eq!(sandbox.read_clock(), frozen_time);
    sandbox.set_clock(frozen_time - DAY, None);
    assert_eq!(sandbox.get_next_deadline(), Some(Duration::from_millis(11)));
    let toggle_time = async {
        while !is_readable(&stderr) {
            sandbox.freeze_time();
            sandbox.resume_time();
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(TIMEOUT, toggle_time).await.unwrap();
    assert_eq!(stderr.read_u8().await.unwrap(), b'x');
}

#[tokio::test]
async fn a_loop_that_polls_until_the_clock_has_passed_its_deadline_ends() {
    let source = r#"
import multiprocessing, os
reader, _writer = multiprocessing.Pipe()
os.write(1, b"x")
reader.poll(1)
reader.poll()
os.write(2, b"x")
"#;
    let sandbox = create_frozen_sandbox().await;
    let mut process = start_python(&sandbox, source).await;
    let stderr = process.take_stderr().unwrap();
    let elapsed = step_until(&sandbox, DAY, || is_readable(&stderr)).await;
    assert_eq!(elapsed, Duration::from_millis(1002));
}

#[tokio::test]
async fn a_deferred_timer_fires_only_once_it_is_released() {
    let source = "import os, time\nos.write(1, b'x')\nwhile True: time.sleep(1); os.write(2, b'x')";
    let sandbox = create_frozen_sandbox().await;
    let mut process = start_python(&sandbox, source).await;
    let mut stderr = process.take_stderr().unwrap();
    step_until(&sandbox, DAY, || is_readable(&stderr)).await;
    stderr.read_u8().await.unwrap();
    let timers = sandbox.read_timers();
    let [timer] = timers.recurring_timers[..] else { panic!("{timers:?}") };
    assert_eq!((timer.period, timer.started_at), (Some(Duration::from_secs(1)), timers.now));
    sandbox.defer_timers(|_| true);
    step_until(&sandbox, DAY, || false).await;
    assert!(!is_readable(&stderr));
    sandbox.defer_timers(|_| false);
    assert!(sandbox.wait_until_idle(TIMEOUT).await && is_readable(&stderr));
    assert_eq!(sandbox.read_timers().recurring_timers[0].woken_at, timer.woken_at);
}

#[tokio::test]
async fn the_timers_of_a_killed_process_do_not_keep_the_sandbox_busy() {
    let sandbox = create_frozen_sandbox().await;
    let spec = ProcessSpec { follows_virtual_timers: true, ..build_shell_spec("sleep 60") };
    let mut process = sandbox.spawn_process(spec).await.unwrap();
    assert!(sandbox.wait_until_idle(TIMEOUT).await);
    assert_eq!(sandbox.get_next_deadline(), Some(Duration::from_millis(60_001)));
    process.kill().await.unwrap();
    step_until(&sandbox, DAY, || false).await;
    assert_eq!(sandbox.get_next_deadline(), None);
}

#[tokio::test]
async fn a_child_that_the_tracer_has_not_reaped_keeps_the_sandbox_busy() {
    let sandbox = create_frozen_sandbox().await;
    let source = "import os\nos.write(1, b'x')\nwhile os.fork(): os.wait()\nos._exit(0)";
    let _process = start_python(&sandbox, source).await;
    let deadline = std::time::Instant::now() + Duration::from_secs(2);
    while std::time::Instant::now() < deadline {
        assert!(!sandbox.wait_until_idle(Duration::ZERO).await);
    }
}

#[tokio::test]
async fn a_dormant_thread_or_a_new_one_keeps_the_sandbox_busy() {
    let prelude = r#"
import os, threading, time
def spin():
    while True: pass
def start_spinner():
    threading.Thread(target=spin).start()
event = threading.Event()
threading.Thread(target=lambda: event.wait() and spin()).start()
os.write(1, b"x")
time.sleep(1)
"#;
    for action in ["event.set()", "start_spinner()", "os.fork() or spin()"] {
        let sandbox = create_frozen_sandbox().await;
        let _process = start_python(&sandbox, &format!("{prelude}{action}\ntime.sleep(60)")).await;
        for _ in 0..300 {
            assert!(sandbox.wait_until_idle(TIMEOUT).await);
        }
        sandbox.advance_time(Duration::from_millis(1001)).await;
        assert!(!sandbox.wait_until_idle(SHORT_TIMEOUT).await, "{action}");
    }
}

#[tokio::test]
async fn the_interceptor_delays_paces_and_stalls_in_virtual_time() {
    const DELAY: Duration = Duration::from_secs(600);
    let spec = build_timer_spec("origins = ['http://pay.test']");
    let (sandbox, mut events) = Sandbox::create(spec).await.unwrap();
    sandbox.freeze_time();
    tokio::spawn(async move {
        while let Some(event) = events.receive().await {
            let InterceptorEvent::Call(mut call) = event else { continue };
            let response = Response { status: 200, body: "paid".into(), ..Response::default() };
            let mut outcome = Outcome::Response(response);
            match call.request.path() {
                "/head" => call.responder.set_head_delay(DELAY),
                "/body" => call.responder.set_body_duration(DELAY),
                _ => outcome = Outcome::Failure(Failure::Timeout),
            }
            // A stall lasts 1 s longer than the recorded latency.
            call.responder.answer(CaptureId::default(), &outcome, DELAY - Duration::from_secs(1));
        }
    });
    let source = r#"
import os, urllib.request
os.write(1, b"x")
for path in ["head", "body", "timeout"]:
    try:
        os.write(2, urllib.request.urlopen(f"http://pay.test/{path}").read())
    except ConnectionError:
        os.write(2, b"fail")
"#;
    let mut process = start_python(&sandbox, source).await;
    let mut stderr = process.take_stderr().unwrap();
    for expected in [b"paid", b"paid", b"fail"] {
        let elapsed = step_until(&sandbox, DAY, || is_readable(&stderr)).await;
        assert!((DELAY..DELAY + Duration::from_millis(5)).contains(&elapsed), "{elapsed:?}");
        assert_eq!(&stderr.read_u32().await.unwrap().to_be_bytes(), expected);
    }
}

#[tokio::test]
async fn a_service_that_waits_for_the_worker_to_read_or_write_is_busy() {
    const BODY_BYTES: usize = 16 << 20;
    let source = format!(
        r#"
import socket
listener = socket.create_server(("", 80))
while connection := listener.accept()[0]:
    while body := connection.recv({BODY_BYTES}, socket.MSG_WAITALL):
        print("line\n" * 100_000, flush=True)
        connection.sendall(body)
"#
    );
    let command = [PYTHON, "-c", &source].map(String::from).into();
    let config = ServiceConfig { command, port: 80, ..ServiceConfig::default() };
    let sandbox = create_frozen_sandbox().await;
    let service = Service::start(&sandbox, &config, Vec::new()).await.unwrap();
    let mut stream = service.connect().await.unwrap();
    for _ in 0..5 {
        let exchange = tokio::spawn(async move {
            let mut body = vec![0; BODY_BYTES];
            stream.write_all(&body).await.unwrap();
            stream.read_exact(&mut body).await.unwrap();
            stream
        });
        assert!(sandbox.wait_until_idle(TIMEOUT).await);
        assert!(exchange.is_finished());
        stream = exchange.await.unwrap();
    }
}

#[tokio::test]
async fn a_watched_process_of_another_sandbox_or_a_backlog_keeps_the_sandbox_busy() {
    let sandbox = create_frozen_sandbox().await;
    let (other_sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let source =
        "import os\nos.write(2, bytes([os.getpid()]))\nos.write(1, b'x')\nwhile True: pass";
    let mut process = start_python(&other_sandbox, source).await;
    let inner_pid = process.take_stderr().unwrap().read_u8().await.unwrap().into();
    let backlog_watch = sandbox.watch_backlog(|| true);
    assert!(!sandbox.wait_until_idle(SHORT_TIMEOUT).await);
    drop(backlog_watch);
    assert!(sandbox.wait_until_idle(TIMEOUT).await);
    let _watch = sandbox.watch_process_in(&process.get_process_table(), inner_pid).unwrap();
    assert!(!sandbox.wait_until_idle(SHORT_TIMEOUT).await);
    process.kill().await.unwrap();
    assert!(sandbox.wait_until_idle(TIMEOUT).await);
}

#[tokio::test]
async fn a_listener_of_the_worker_is_reached_at_every_address_of_its_store() {
    let mut spec = build_timer_spec("");
    let addresses = ["db.test:5432", "replica.test:6432"].map(String::from);
    spec.store_addresses.insert("database".into(), addresses.to_vec());
    let (sandbox, _) = Sandbox::create(spec).await.unwrap();
    let listener = sandbox.listen(sandbox.get_store_address("database").unwrap()).await.unwrap();
    for address in addresses {
        let serve = async {
            let (mut stream, _) = timeout(TIMEOUT, listener.accept()).await.unwrap().unwrap();
            stream.write_all(b"row\n").await.unwrap();
        };
        let script = format!("bash -c 'head -n 1 </dev/tcp/{}'", address.replace(':', "/"));
        let (output, ()) = tokio::join!(run_process(&sandbox, build_shell_spec(&script)), serve);
        assert_eq!(get_successful_stdout(&output), "row\n");
    }
    assert_eq!(sandbox.take_kernel_refusals().await.unwrap(), []);
}
