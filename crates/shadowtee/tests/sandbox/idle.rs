//! Idle detection. `tests/languages` repeats it with the background work of each runtime.

use std::time::{Duration, Instant};

use shadowtee_interceptor::{InterceptorEvent, RefusalReason};
use shadowtee_sandbox::{Sandbox, SandboxSpec};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::*;

const SHORT_TIMEOUT: Duration = Duration::from_millis(200);
const CLOCK_STARTS: [Option<&str>; 2] = [None, Some(PAST_TIME)];

#[tokio::test]
async fn one_running_thread_among_hundreds_keeps_the_sandbox_busy() {
    // The name looks like the end of a sleeping thread's `stat` line.
    let source = r#"
import os, select, sys, threading
def spin():
    open("/proc/thread-self/comm", "w").write("x) S (")
    while not select.select([sys.stdin], [], [], 0)[0]: pass
for _ in range(300):
    threading.Thread(target=threading.Event().wait).start()
threading.Thread(target=spin).start()
os.write(1, b"x")
"#;
    for clock_start in CLOCK_STARTS.map(|time| time.map(parse_time)) {
        let spec = SandboxSpec { clock_start, ..build_sandbox_spec(REDIS) };
        let (sandbox, _) = Sandbox::create(spec).await.unwrap();
        assert!(sandbox.wait_until_idle(TIMEOUT).await);
        let mut process = start_python(&sandbox, source).await;
        assert!(!sandbox.wait_until_idle(SHORT_TIMEOUT).await);
        process.take_stdin().unwrap().write_all(b"x").await.unwrap();
        assert!(sandbox.wait_until_idle(TIMEOUT).await);
    }
}

#[tokio::test]
async fn a_chain_of_short_lived_processes_and_threads_keeps_the_sandbox_busy() {
    let source = r#"
import os, threading
os.write(1, b"x")
if os.fork(): threading.Event().wait()
while True:
    thread = threading.Thread(target=int)
    thread.start()
    thread.join()
    if os.fork(): os._exit(0)
"#;
    for clock_start in CLOCK_STARTS.map(|time| time.map(parse_time)) {
        let spec = SandboxSpec { clock_start, ..build_sandbox_spec("") };
        let (sandbox, _) = Sandbox::create(spec).await.unwrap();
        let mut process = start_python(&sandbox, source).await;
        assert!(!sandbox.wait_until_idle(Duration::from_secs(1)).await);
        process.kill().await.unwrap();
        assert!(sandbox.wait_until_idle(TIMEOUT).await);
    }
}

#[tokio::test]
async fn a_process_that_reaps_a_child_keeps_the_sandbox_busy() {
    // The kernel marks a thread as asleep for all of `wait4`, also while it is reaping.
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let spec = build_shell_spec("while :; do /bin/true; done");
    let _process = sandbox.spawn_process(spec).await.unwrap();
    let deadline = Instant::now() + Duration::from_secs(5);
    while Instant::now() < deadline {
        assert!(!sandbox.wait_until_idle(Duration::ZERO).await);
    }
}

#[tokio::test]
async fn a_call_keeps_the_sandbox_busy_until_it_is_answered() {
    let spec = build_sandbox_spec("origins = ['http://pay.test']");
    let (sandbox, mut events) = Sandbox::create(spec).await.unwrap();
    let script = "curl -s http://pay.test/; sleep 600";
    let _process = sandbox.spawn_process(build_shell_spec(script)).await.unwrap();
    assert!(!sandbox.wait_until_idle(SHORT_TIMEOUT).await);
    let call = loop {
        if let InterceptorEvent::Call(call) = events.receive().await.unwrap() {
            break call;
        }
    };
    tokio::spawn(async move { while events.receive().await.is_some() {} });
    assert!(!sandbox.wait_until_idle(SHORT_TIMEOUT).await);
    call.responder.refuse(RefusalReason::NoRecording);
    assert!(sandbox.wait_until_idle(TIMEOUT).await);
}

#[tokio::test]
async fn a_short_sleep_keeps_the_sandbox_busy_unless_the_thread_is_a_poller() {
    // `usleep` is a relative sleep, as at the JVM's safepoints and in Go's monitor thread.
    let source = r#"
import ctypes, os, threading
usleep = ctypes.CDLL(None).usleep
def poll():
    while True: usleep(9000)
threading.Thread(target=poll).start()
threading.Thread(target=usleep, args=[1_000_000_000]).start()
os.write(1, b"x")
while os.read(0, 1):
    for _ in range(5): usleep(10_000)
    os.write(2, b"x")
"#;
    for clock_start in CLOCK_STARTS.map(|time| time.map(parse_time)) {
        let spec = SandboxSpec { clock_start, ..build_sandbox_spec("") };
        let (sandbox, _) = Sandbox::create(spec).await.unwrap();
        let mut process = start_python(&sandbox, source).await;
        let (mut stdin, stderr) = (process.take_stdin().unwrap(), process.take_stderr().unwrap());
        for job_count in 1..=20 {
            stdin.write_all(b"x").await.unwrap();
            assert!(sandbox.wait_until_idle(TIMEOUT).await);
            assert_eq!(rustix::io::ioctl_fionread(&stderr), Ok(job_count));
        }
    }
}

#[tokio::test]
async fn short_sleeps_keep_the_sandbox_busy_without_permission_to_trace() {
    let source = r#"
import ctypes, os
usleep = ctypes.CDLL(None).usleep
os.write(1, b"x")
while os.read(0, 1):
    for _ in range(5): usleep(1000)
    os.write(2, b"x")
"#;
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let mut process = start_python(&sandbox, source).await;
    let (stdin, stderr) = (process.take_stdin().unwrap(), process.take_stderr().unwrap());
    // The checks run on the blocking threads of the current runtime.
    let drop_capability = || {
        let mut sets = rustix::thread::capabilities(None).unwrap();
        sets.effective.remove(rustix::thread::CapabilitySet::SYS_PTRACE);
        rustix::thread::set_capabilities(None, sets).unwrap();
    };
    let run_jobs = || {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.on_thread_start(drop_capability).build().unwrap();
        for job_count in 1..=20 {
            rustix::io::write(&stdin, b"x").unwrap();
            assert!(runtime.block_on(sandbox.wait_until_idle(TIMEOUT)));
            assert_eq!(rustix::io::ioctl_fionread(&stderr), Ok(job_count));
        }
    };
    assert!(sandbox.wait_until_idle(TIMEOUT).await);
    std::thread::scope(|scope| scope.spawn(run_jobs).join().unwrap());
}

#[tokio::test]
async fn no_tcp_timer_holds_data_while_every_thread_sleeps() {
    // Nagle's algorithm sends a small segment only once the last is acknowledged.
    let source = r#"
import os, socket
listener = socket.create_server(("", 80), family=socket.AF_INET6, dualstack_ipv6=True)
os.write(1, b"x")
while connection := listener.accept()[0]:
    while connection.recv(1):
        for _ in range(16):
            connection.sendall(bytes(1000))
"#;
    let (sandbox, _) = Sandbox::create(build_sandbox_spec("")).await.unwrap();
    let _process = start_python(&sandbox, source).await;
    for address in ["127.0.0.1:80", "127.0.0.2:80", "[::1]:80"] {
        let mut stream = sandbox.connect(address.parse().unwrap()).await.unwrap();
        for _ in 0..50 {
            stream.write_u8(0).await.unwrap();
            assert!(sandbox.wait_until_idle(TIMEOUT).await);
            assert_eq!(rustix::io::ioctl_fionread(&stream), Ok(16_000), "{address}");
            stream.read_exact(&mut [0; 16_000]).await.unwrap();
        }
        // The server accepts the next connection only after this one ends. Dropping the stream does
        // not end it while a child that another test has just forked holds the descriptor.
        stream.shutdown().await.unwrap();
    }
}

#[tokio::test]
async fn a_call_that_is_answered_during_a_check_keeps_the_sandbox_busy() {
    let spec = build_sandbox_spec("origins = ['http://pay.test']");
    let (sandbox, mut events) = Sandbox::create(spec).await.unwrap();
    tokio::spawn(async move { while events.receive().await.is_some() {} });
    // The thread count decides at which stage of a check the task above runs.
    for thread_count in (40..100).step_by(4) {
        let source = format!(
            r#"
import os, socket, threading
for _ in range({thread_count}):
    threading.Thread(target=threading.Event().wait).start()
connection = socket.create_connection(("pay.test", 80))
os.write(1, b"x")
while connection.send(b"GET / HTTP/1.1\r\nHost: pay.test\r\n\r\n"):
    assert connection.recv(65536)
"#
        );
        let mut process = start_python(&sandbox, &source).await;
        let deadline = Instant::now() + SHORT_TIMEOUT;
        while Instant::now() < deadline {
            assert!(!sandbox.wait_until_idle(Duration::ZERO).await, "{thread_count}");
            tokio::task::yield_now().await;
        }
        process.kill().await.unwrap();
    }
}
