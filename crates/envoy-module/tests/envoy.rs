//! The module in a real Envoy, with the example configuration.

#[path = "../../tee/tests/support/mod.rs"]
mod support;

use std::fs;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;

use shadowtee_capture::{CallContext, DropReason, Failure, Outcome, RawOrigin};
use shadowtee_testing::processes::ChildGuard;
use shadowtee_testing::{allocate_address, assert_contains, run_expecting, wait_until};
use support::wire::{Upstream, Wire};
use support::*;

const EXAMPLE_CONFIG: &str = include_str!("../../../deploy/envoy/envoy.yaml");
const REQUEST: &str =
    "POST /orders?a=%20 HTTP/1.1\r\nhost: shop.test\r\ncontent-length: 4\r\n\r\nping";
const RESPONSE: &str = "HTTP/1.1 201 Created\r\ncontent-length: 4\r\n\r\npong";

struct Envoy {
    users: SocketAddr,
    calls: SocketAddr,
    admin: SocketAddr,
    service: Upstream,
    provider: Upstream,
    _process: ChildGuard,
}

fn find_envoy() -> PathBuf {
    let library = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools/python/lib");
    let python = fs::read_dir(library).expect("run `make test-dependencies`").next().unwrap();
    python.unwrap().path().join("site-packages/envoy/_bin/envoy")
}

fn build_command(config: &str) -> Command {
    let mut command = Command::new(find_envoy());
    let dependency_directory = std::env::current_exe().unwrap().with_file_name("");
    command.env("ENVOY_DYNAMIC_MODULES_SEARCH_PATH", dependency_directory);
    command.args(["--disable-hot-restart", "--concurrency", "2", "--log-level", "warn"]);
    command.args(["--config-yaml", config]);
    command
}

impl Envoy {
    fn start(agent_socket: &Path) -> Self {
        let [users, calls, admin] = [(); 3].map(|()| allocate_address());
        let (service, provider) = (Upstream::bind(), Upstream::bind());
        let mut config = EXAMPLE_CONFIG.replace(
            "/run/shadowtee/tee.sock\"",
            &format!("{}\", \"ring_bytes\": \"4 MiB\"", agent_socket.display()),
        );
        for (port, address) in [
            (8080, users),
            (8081, calls),
            (9901, admin),
            (9000, service.address),
            (9001, provider.address),
        ] {
            let replacement = format!("{}, port_value: {}}}", address.ip(), address.port());
            config = config.replace(&format!("127.0.0.1, port_value: {port}}}"), &replacement);
        }
        let process = ChildGuard(build_command(&config).spawn().unwrap());
        wait_until("Envoy", || TcpStream::connect(users).and(TcpStream::connect(calls)).ok());
        Self { users, calls, admin, service, provider, _process: process }
    }

    fn wait_for_counter(&self, name: &str, expected: u64) {
        let request =
            "GET /stats?filter=shadowtee HTTP/1.1\r\nhost: a\r\nconnection: close\r\n\r\n";
        let line = format!("shadowtee.{name}: {expected}\n");
        wait_until(&line, || {
            Wire::connect(self.admin).send(request).read_to_close().contains(&line).then_some(())
        });
    }
}

#[test]
fn copies_a_streamed_request_and_its_call() {
    let mut agent = TestAgent::start();
    let envoy = Envoy::start(&agent.socket);
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.users);
    user.send(
        "POST /orders?a=%20 HTTP/1.1\r\nhost: shop.test\r\nbaggage: shadowtee=forged,a=1\r\n",
    );
    user.send("transfer-encoding: chunked\r\n\r\n3\r\none\r\n");
    let mut service = envoy.service.accept();
    let head = service.read_until("one\r\n");
    user.send("3\r\ntwo\r\n0\r\n\r\n");
    service.read_until("0\r\n\r\n");
    let baggage = head.lines().find_map(|line| line.strip_prefix("baggage: ")).unwrap();
    assert!(baggage.ends_with(",a=1") && !head.contains("forged"), "{head}");

    let mut caller = Wire::connect(envoy.calls);
    caller.send(&format!(
        "GET /rates HTTP/1.1\r\nhost: bank.test\r\nbaggage: {}\r\n\r\n",
        baggage.replace(",a=1", "")
    ));
    let mut provider = envoy.provider.accept();
    assert!(!provider.read_head().contains("baggage"));
    provider.send("HTTP/1.1 204 No Content\r\n\r\n");
    caller.read_head();
    service.send(
        "HTTP/1.1 200 OK\r\nset-cookie: a\r\nset-cookie: b\r\ncontent-length: 11\r\n\r\nfirst",
    );
    user.read_until("first");
    service.send("second");
    user.expect("second");

    let [call, inbound] = [(); 2].map(|()| reader.read_next().unwrap());
    let context = CallContext::from_baggage(baggage.as_bytes()).unwrap();
    assert!(context.parent == inbound.id && call.origin == RawOrigin::Call(context));
    assert_eq!(call.exchange.request.authority, "bank.test");
    let (request, response) =
        (&inbound.exchange.request, inbound.exchange.outcome.response().unwrap());
    assert_eq!(
        [&request.method, &request.authority, &request.target],
        ["POST", "shop.test", "/orders?a=%20"]
    );
    assert_eq!([&request.body, &response.body], ["onetwo", "firstsecond"]);
    let names: Vec<_> = response.headers.iter().map(|field| field.0).collect();
    assert_eq!(names, ["set-cookie", "set-cookie", "content-length"]);
    envoy.wait_for_counter("inbound.published", 1);
    envoy.wait_for_counter("outbound.published", 1);
}

#[test]
fn a_missing_or_stalled_agent_costs_only_copies() {
    let mut agent = TestAgent::start();
    agent.socket = agent.directory.path().join("late.sock");
    let envoy = Envoy::start(&agent.socket);
    let mut user = Wire::connect(envoy.users);
    user.send(REQUEST);
    let mut service = envoy.service.accept();
    let mut complete_exchange = |user: &mut Wire| {
        service.read_until("ping");
        service.send(RESPONSE);
        assert_contains(&user.read_until("pong"), "HTTP/1.1 201");
    };
    complete_exchange(&mut user);
    envoy.wait_for_counter("inbound.dropped.no_lease", 1);

    agent.listener = shadowtee_tee::TeeListener::bind(&agent.socket).unwrap();
    let reader = agent.accept(&build_config());
    (0..1100).for_each(|_| complete_exchange(user.send(REQUEST)));
    envoy.wait_for_counter("inbound.dropped.ring_full", 1100 - 1024);
    assert_eq!(reader.read_counters().inbound.copied, 1101);
}

#[test]
fn envoys_own_replies_are_not_saved_as_productions() {
    let mut agent = TestAgent::start();
    let envoy = Envoy::start(&agent.socket);
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.users);
    user.send(REQUEST);
    envoy.service.accept().read_until("ping");
    assert_contains(&user.read_head(), "HTTP/1.1 503");
    assert_eq!(wait_for_capture(&mut reader).exchange.outcome, Outcome::Failure(Failure::Reset));

    let mut user = Wire::connect(envoy.users);
    user.send(REQUEST);
    let mut service = envoy.service.accept();
    service.read_until("ping");
    drop(user);
    envoy.wait_for_counter("inbound.dropped.aborted", 1);

    drop(envoy.service);
    assert_contains(&Wire::connect(envoy.users).send(REQUEST).read_head(), "HTTP/1.1 503");
    assert_eq!(reader.read_counters().inbound.dropped.get(DropReason::Aborted), 2);
    assert!(reader.read_next().is_none());
}

#[test]
fn an_exchange_that_ends_after_the_response_head_keeps_it_only_in_a_call() {
    let mut agent = TestAgent::start();
    let envoy = Envoy::start(&agent.socket);
    let mut reader = agent.accept(&build_config());
    let start_response = |address, upstream: &Upstream| {
        let mut client = Wire::connect(address);
        client.send(REQUEST);
        let mut server = upstream.accept();
        server.read_until("ping");
        server.send(support::wire::PARTIAL_RESPONSE);
        client.read_until("start");
        (client, server)
    };
    for failure in [Failure::Timeout, Failure::Reset] {
        let (client, server) = start_response(envoy.calls, &envoy.provider);
        drop(if failure == Failure::Timeout { client } else { server });
        assert_partial_response(wait_for_capture(&mut reader), failure);
    }
    let (user, _service) = start_response(envoy.users, &envoy.service);
    drop(user);
    envoy.wait_for_counter("inbound.dropped.aborted", 1);
}

#[test]
fn an_invalid_filter_config_is_rejected_by_name() {
    let mut command = build_command(&EXAMPLE_CONFIG.replace("agent_socket", "agent_sock"));
    assert_contains(
        &run_expecting(1, command.args(["--mode", "validate"])),
        "unknown field `agent_sock`",
    );
}
