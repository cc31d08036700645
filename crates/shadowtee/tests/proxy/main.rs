//! The commands `gateway` and `recorder`.

#[path = "../../../tee/tests/support/mod.rs"]
mod support;

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use shadowtee_testing::output::UnwritableOutput;
use shadowtee_testing::processes::ChildGuard;
use shadowtee_testing::{allocate_address, assert_contains, run_expecting, wait_until};
use support::wire::{Upstream, Wire};
use support::{TestAgent, build_config, wait_for_capture};

const REQUEST: &str = "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 4\r\n\r\nping";
const RESPONSE: &str = "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\npong";

fn build_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_shadowtee"));
    command.args(arguments);
    command
}

fn start_proxy(arguments: &[&str], address: SocketAddr) -> ChildGuard {
    let child = ChildGuard(build_command(arguments).spawn().unwrap());
    wait_until("the listener", || TcpStream::connect(address).ok());
    child
}

fn complete_exchange(address: SocketAddr, upstream: &Upstream) {
    let mut client = Wire::connect(address);
    client.send(REQUEST);
    let mut server = upstream.accept();
    server.read_until("ping");
    server.send(&RESPONSE.replace("OK\r\n", "OK\r\nConnection: close\r\n"));
    assert_contains(&client.read_until("pong"), "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n");
}

#[test]
fn a_gateway_needs_no_configuration_and_is_replaced_or_stopped_cleanly() {
    let (upstream, address) = (Upstream::bind(), allocate_address());
    let arguments = ["gateway", "--listen", &address.to_string(), "--upstream", &upstream.url()];
    let mut predecessor = start_proxy(&arguments, address);
    complete_exchange(address, &upstream);
    assert_contains(&run_expecting(2, &mut build_command(&arguments)), "cannot listen on");

    let mut successor = start_proxy(&[&arguments[..], &["--replace"]].concat(), address);
    assert!(wait_until("the old process", || predecessor.0.try_wait().unwrap()).success());
    complete_exchange(address, &upstream);
    kill_process(Pid::from_child(&successor.0), Signal::TERM).unwrap();
    assert!(wait_until("the new process", || successor.0.try_wait().unwrap()).success());
}

#[test]
fn both_roles_read_their_section_and_copy_to_their_agent() {
    for role in ["gateway", "recorder"] {
        let (mut agent, upstream, address) =
            (TestAgent::start(), Upstream::bind(), allocate_address());
        let path = agent.directory.path().join("shadowtee.toml");
        let config = format!(
            "[agent.local]\nsocket = 'tee.sock'\n[{role}.edge]\nlisten = '{address}'\n\
             upstream = '{}'\nagent = 'local'\nproxy.ring_bytes = '1 MiB'\n",
            upstream.url()
        );
        std::fs::write(&path, &config).unwrap();
        let arguments = [role, "--config", path.to_str().unwrap(), "--name", "edge"];
        let _proxy = start_proxy(&arguments, address);
        let mut reader = agent.accept(&build_config());
        complete_exchange(address, &upstream);
        assert_eq!((reader.name(), reader.is_outbound_only()), ("edge", role == "recorder"));
        assert_eq!(wait_for_capture(&mut reader).exchange.request.body, "ping");

        std::fs::write(&path, config.replace("http://", "ftp://app:hunter2@")).unwrap();
        let output = run_expecting(2, &mut build_command(&arguments));
        assert_contains(&output, "upstream \"ftp://***@127.");
        assert_contains(&output, &format!("shadowtee.toml: key `{role}.edge.upstream`"));
    }
}

#[test]
fn a_gateway_serves_copies_and_stops_while_its_log_is_unwritable() {
    for output in UnwritableOutput::create_each_kind() {
        let (mut agent, upstream, address) =
            (TestAgent::start(), Upstream::bind(), allocate_address());
        let mut command = build_command(&["gateway", "--listen", &address.to_string()]);
        command.args(["--upstream", &upstream.url(), "--agent-socket"]).arg(&agent.socket);
        let mut gateway = ChildGuard(command.stderr(output.to_stdio()).spawn().unwrap());
        // The tee logs each connection to the agent.
        drop(agent.accept(&build_config()));
        let mut reader = agent.accept(&build_config());
        // An event loop logs each failure of the upstream.
        let mut client = wait_until("the listener", || TcpStream::connect(address).ok().map(Wire));
        client.send(REQUEST);
        upstream.accept().read_until("ping");
        client.expect("HTTP/1.1 502");
        complete_exchange(address, &upstream);
        (0..2).for_each(|_| drop(wait_for_capture(&mut reader)));
        kill_process(Pid::from_child(&gateway.0), Signal::TERM).unwrap();
        assert!(wait_until("the exit", || gateway.0.try_wait().unwrap()).success());
    }
}

#[test]
fn a_forward_recorder_refuses_an_activated_socket_on_all_interfaces() {
    let listener = TcpListener::bind("0.0.0.0:0").unwrap();
    let address = format!("127.0.0.1:{}", listener.local_addr().unwrap().port());
    let script = r#"LISTEN_FDS=1 LISTEN_PID=$$ exec "$0" recorder --listen "$1" 3<&0 </dev/null"#;
    let mut command = Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_shadowtee"), &address]);
    command.stdin(OwnedFd::from(listener)).stderr(Stdio::piped());
    let mut recorder = ChildGuard(command.spawn().unwrap());
    assert_eq!(wait_until("the exit", || recorder.0.try_wait().unwrap()).code(), Some(2));
    let output = std::io::read_to_string(recorder.0.stderr.take().unwrap()).unwrap();
    assert_contains(&output, "open relay");
}
