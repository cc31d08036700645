//! The cost of a step of virtual time and of an idle check, with one thread that serves all sandboxes.
//!
//! Run `cargo bench -p shadowtee --bench timers`. The last line of output is JSON.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

use std::time::{Duration, Instant, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use shadowtee_config::ServiceConfig;
use shadowtee_sandbox::{Sandbox, SandboxSpec, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

const CASE_DURATION: Duration = Duration::from_secs(2);
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// An echo server with eight threads, one of which wakes every 10 ms.
const SERVICE_SOURCE: &str = r#"
import select, socket, threading, time
def poll():
    while True: time.sleep(0.01)
for target in [poll] + [threading.Event().wait] * 6:
    threading.Thread(target=target).start()
listener = socket.create_server(("", 80))
while connection := listener.accept()[0]:
    while select.select([connection], [], [], 1e6) and connection.recv(1):
        connection.send(b"x")
"#;

#[derive(Clone, Copy, Debug)]
enum Operation {
    /// Checks a sandbox that is idle.
    Check,
    /// Advances to the next deadline, and waits until the sandbox is idle.
    Step,
    /// Sends a request, and waits until the sandbox is idle.
    Request,
}

/// Returns the number of operations.
async fn repeat_operation(operation: Operation, sandbox: Sandbox, mut stream: TcpStream) -> u32 {
    let (start_time, mut operation_count) = (Instant::now(), 0);
    while start_time.elapsed() < CASE_DURATION {
        match operation {
            Operation::Check => {}
            Operation::Step => sandbox.advance_time(sandbox.get_next_deadline().unwrap()).await,
            Operation::Request => stream.write_u8(0).await.unwrap(),
        }
        assert!(sandbox.wait_until_idle(IDLE_TIMEOUT).await);
        if matches!(operation, Operation::Request) {
            stream.read_u8().await.unwrap();
        }
        operation_count += 1;
    }
    operation_count
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let spec = SandboxSpec {
        helper_program: env!("CARGO_BIN_EXE_shadowtee").into(),
        clock_start: Some(SystemTime::now()),
        has_virtual_timers: true,
        ..SandboxSpec::default()
    };
    let command = ["/usr/bin/python3", "-c", SERVICE_SOURCE].map(String::from).into();
    let config = ServiceConfig { command, port: 80, ..ServiceConfig::default() };
    let (mut services, mut results) = (Vec::new(), serde_json::Map::new());
    for sandbox_count in [1, 16] {
        while services.len() < sandbox_count {
            let (sandbox, _) = Sandbox::create(spec.clone()).await.unwrap();
            let service = Service::start(&sandbox, &config, Vec::new()).await.unwrap();
            sandbox.freeze_time();
            services.push((sandbox, service));
        }
        for operation in [Operation::Check, Operation::Step, Operation::Request] {
            let (mut tasks, start_cpu_time) = (JoinSet::new(), read_thread_cpu_time());
            for (sandbox, service) in &services {
                let stream = service.connect().await.unwrap();
                tasks.spawn(repeat_operation(operation, sandbox.clone(), stream));
            }
            let operation_count: u32 = tasks.join_all().await.into_iter().sum();
            let result = serde_json::json!({
                "per_second": f64::from(operation_count) / CASE_DURATION.as_secs_f64(),
                "worker_cpu_us": ((read_thread_cpu_time() - start_cpu_time) / operation_count).as_micros(),
            });
            let name = format!("{operation:?}_{sandbox_count}").to_lowercase();
            eprintln!("{name}: {result}");
            results.insert(name, result);
        }
    }
    println!("{}", serde_json::Value::from(results));
}
