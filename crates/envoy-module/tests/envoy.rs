//! The module in a real Envoy, with the example configuration.

#[path = "../../tee/tests/support/mod.rs"]
mod support;

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::net::{self, AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType};
use shadowtee_capture::{CallContext, DropReason, Failure, Outcome, RawOrigin};
use shadowtee_testing::output::UnwritableOutput;
use shadowtee_testing::processes::ChildGuard;
use shadowtee_testing::{allocate_address, assert_contains, run_expecting, wait_until};
use support::wire::{Upstream, Wire};
use support::*;

const EXAMPLE_CONFIG: &str = include_str!("../../../deploy/envoy/envoy.yaml");
const REQUEST: &str =
    "POST /orders?a=%20 HTTP/1.1\r\nhost: shop.test\r\ncontent-length: 4\r\n\r\nping";
const RESPONSE: &str = "HTTP/1.1 201 Created\r\ncontent-length: 4\r\n\r\npong";
const MODULE_FILE_NAME: &str = "libshadowtee_envoy.so";
const SEARCH_PATH_VARIABLE: &str = "ENVOY_DYNAMIC_MODULES_SEARCH_PATH";
const SERVICE_ROUTE: &str = "route: {cluster: service}";

struct Envoy {
    users: SocketAddr,
    calls: SocketAddr,
    admin: SocketAddr,
    service: Upstream,
    provider: Upstream,
    process: ChildGuard,
}

fn find_envoy() -> PathBuf {
    let library = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../.tools/python/lib");
    let python = fs::read_dir(library).expect("run `make test-dependencies`").next().unwrap();
    python.unwrap().path().join("site-packages/envoy/_bin/envoy")
}

fn get_module_directory() -> PathBuf {
    std::env::current_exe().unwrap().with_file_name("")
}

/// Writes a copy of the module to `directory`, with `original` replaced by a string of its length.
fn write_patched_module(directory: &Path, original: &str, replacement: &str) {
    let mut module = fs::read(get_module_directory().join(MODULE_FILE_NAME)).unwrap();
    let offsets: Vec<_> = memchr::memmem::find_iter(&module, original).collect();
    assert!(!offsets.is_empty(), "the module does not contain {original:?}");
    for offset in offsets {
        module[offset..][..original.len()].copy_from_slice(replacement.as_bytes());
    }
    fs::write(directory.join(MODULE_FILE_NAME), module).unwrap();
}

fn build_command(config: &str) -> Command {
    let mut command = Command::new(find_envoy());
    command.env(SEARCH_PATH_VARIABLE, get_module_directory());
    command.args(["--disable-hot-restart", "--concurrency", "2", "--log-level", "warn"]);
    command.args(["--config-yaml", config]);
    command
}

impl Envoy {
    fn start(agent_socket: &Path) -> Self {
        Self::start_with(agent_socket, EXAMPLE_CONFIG, &[])
    }

    fn start_with(agent_socket: &Path, config: &str, environment: &[(&str, &Path)]) -> Self {
        Self::start_command(agent_socket, config, |command| {
            command.envs(environment.iter().copied())
        })
    }

    fn start_command(
        agent_socket: &Path,
        config: &str,
        configure: impl FnOnce(&mut Command) -> &mut Command,
    ) -> Self {
        let [users, calls, admin] = [(); 3].map(|()| allocate_address());
        let (service, provider) = (Upstream::bind(), Upstream::bind());
        let mut config = config.replace(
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
        let mut command = build_command(&config);
        let process = ChildGuard(configure(&mut command).spawn().unwrap());
        wait_until("Envoy", || TcpStream::connect(users).and(TcpStream::connect(calls)).ok());
        Self { users, calls, admin, service, provider, process }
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
fn a_call_that_envoy_resets_at_its_timeout_is_saved_as_a_reset() {
    let mut agent = TestAgent::start();
    let route = "{cluster: provider, timeout: 5s}";
    let envoy = Envoy::start_with(
        &agent.socket,
        &EXAMPLE_CONFIG.replace("{cluster: provider}", route),
        &[],
    );
    let mut reader = agent.accept(&build_config());
    let mut client = Wire::connect(envoy.calls);
    client.send(REQUEST);
    let mut provider = envoy.provider.accept();
    provider.read_until("ping");
    provider.send(support::wire::PARTIAL_RESPONSE);
    client.read_until("start");
    assert_partial_response(wait_for_capture(&mut reader), Failure::Reset);
}

#[test]
fn a_request_that_the_service_refuses_unprocessed_is_dropped() {
    let (headers, reset, settings, refused_stream) = (1, 3, 4, 7_u32);
    let mut agent = TestAgent::start();
    let cluster = "- name: service\n    http2_protocol_options: {}";
    let config = EXAMPLE_CONFIG.replace("- name: service", cluster);
    let envoy = Envoy::start_with(&agent.socket, &config, &[]);
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.users);
    user.send(REQUEST);
    let mut service = envoy.service.accept();
    service.read_until("SM\r\n\r\n");
    send_http2_frame(&mut service, settings, 0, 0, b"");
    let mut prefix = [0; 9];
    while prefix[3] != headers {
        service.0.read_exact(&mut prefix).unwrap();
        let length = u16::from_be_bytes([prefix[1], prefix[2]]);
        service.0.read_exact(&mut vec![0; length.into()]).unwrap();
    }
    send_http2_frame(&mut service, reset, 0, 1, &refused_stream.to_be_bytes());
    assert_contains(&user.read_head(), "HTTP/1.1 503");
    envoy.wait_for_counter("inbound.dropped.aborted", 1);
    assert!(reader.read_next().is_none());
}

#[test]
fn an_invalid_filter_config_is_rejected_by_name() {
    let mut command = build_command(&EXAMPLE_CONFIG.replace("agent_socket", "agent_sock"));
    assert_contains(
        &run_expecting(1, command.args(["--mode", "validate"])),
        "unknown field `agent_sock`",
    );
}

fn send_http2_frame(client: &mut Wire, kind: u8, flags: u8, stream_id: u8, payload: &[u8]) {
    let prefix = [0, 0, payload.len() as u8, kind, flags, 0, 0, 0, stream_id];
    client.0.write_all(&[&prefix, payload].concat()).unwrap();
}

/// With a retry policy, the router buffers the request body behind the filter. HTTP/2 ends the
/// stream with its last bytes, which some Envoy versions move to that buffer before the hook runs.
#[test]
fn a_retried_call_is_copied_once_with_its_whole_body() {
    let (data, headers, settings, end_stream, end_headers) = (0, 1, 4, 1, 4);
    let mut agent = TestAgent::start();
    let route = "{cluster: provider, retry_policy: {retry_on: 5xx}}";
    let envoy = Envoy::start_with(
        &agent.socket,
        &EXAMPLE_CONFIG.replace("{cluster: provider}", route),
        &[],
    );
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.calls);
    user.send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    send_http2_frame(&mut user, settings, 0, 0, b"");
    // HPACK for `POST http://shop.test/`.
    send_http2_frame(&mut user, headers, end_headers, 1, b"\x83\x86\x84\x01\x09shop.test");
    send_http2_frame(&mut user, data, 0, 1, b"one");
    let mut service = envoy.provider.accept();
    service.read_until("one\r\n");
    send_http2_frame(&mut user, data, end_stream, 1, b"two");
    service.read_until("0\r\n\r\n");
    service.send("HTTP/1.1 503 Unavailable\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
    let mut service = envoy.provider.accept();
    service.read_until("0\r\n\r\n");
    service.send(RESPONSE);
    let exchange = wait_for_capture(&mut reader).exchange;
    assert_eq!(exchange.request.body, "onetwo");
    assert_eq!(exchange.outcome.response().unwrap().status, 201);
    assert_eq!(reader.read_counters().calls.copied, 1);
}

#[test]
fn a_request_that_envoy_retries_leaves_a_gap_in_its_session() {
    let mut agent = TestAgent::start();
    let route = "route: {cluster: service, retry_policy: {retry_on: 5xx}}";
    let envoy =
        Envoy::start_with(&agent.socket, &EXAMPLE_CONFIG.replace(SERVICE_ROUTE, route), &[]);
    let mut reader = agent.accept(&build_config());
    for statuses in [&["503", "201"][..], &["202"]] {
        let mut user = Wire::connect(envoy.users);
        user.send(&REQUEST.replace("host:", "x-customer: 7\r\nhost:"));
        for status in statuses {
            let mut service = envoy.service.accept();
            service.read_until("ping");
            service.send(
                &RESPONSE.replace("201 Created", &format!("{status} A\r\nconnection: close")),
            );
        }
        user.read_until("pong");
    }
    assert_eq!(wait_for_capture(&mut reader).exchange.outcome.response().unwrap().status, 202);
    assert_eq!(reader.read_counters().inbound.dropped.get(DropReason::Aborted), 1);
    let session = reader.get_dropped_request(0).unwrap().session;
    assert!(session == shadowtee_capture::SessionHash::from_key(b"7"));
}

#[test]
fn a_timeout_is_saved_only_if_the_request_had_a_connection() {
    let mut agent = TestAgent::start();
    let route = "route: {cluster: service, timeout: 2s}";
    let envoy =
        Envoy::start_with(&agent.socket, &EXAMPLE_CONFIG.replace(SERVICE_ROUTE, route), &[]);
    let mut reader = agent.accept(&build_config());
    assert_contains(&Wire::connect(envoy.users).send(REQUEST).read_head(), "HTTP/1.1 504");
    assert_eq!(wait_for_capture(&mut reader).exchange.outcome, Outcome::Failure(Failure::Timeout));

    // The first connection is still in the accept queue, so the kernel ignores the next SYN.
    net::listen(&envoy.service.listener, 0).unwrap();
    assert_contains(&Wire::connect(envoy.users).send(REQUEST).read_head(), "HTTP/1.1 504");
    assert!(reader.read_next().is_none());
    assert_eq!(reader.read_counters().inbound.dropped.get(DropReason::Aborted), 1);
}

#[test]
fn a_body_that_an_earlier_filter_buffered_is_copied() {
    let mut agent = TestAgent::start();
    let buffer_filter = r#"http_filters:
          - name: buffer
            typed_config:
              "@type": type.googleapis.com/envoy.extensions.filters.http.buffer.v3.Buffer
              max_request_bytes: 1000"#;
    let config = EXAMPLE_CONFIG.replace("http_filters:", buffer_filter);
    let envoy = Envoy::start_with(&agent.socket, &config, &[]);
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.users);
    user.send("POST / HTTP/1.1\r\nhost: shop.test\r\ntransfer-encoding: chunked\r\n\r\n");
    user.send("3\r\none\r\n3\r\ntwo\r\n0\r\n\r\n");
    let mut service = envoy.service.accept();
    service.read_until("onetwo");
    service.send(RESPONSE);
    assert_eq!(wait_for_capture(&mut reader).exchange.request.body, "onetwo");
}

#[test]
fn a_request_is_copied_as_the_route_rewrote_it() {
    let mut agent = TestAgent::start();
    let route = "request_headers_to_add: [{header: {key: x-tenant, value: north}}], \
        request_headers_to_remove: [x-debug], \
        route: {cluster: service, prefix_rewrite: /v2/, host_rewrite_literal: checkout.test}";
    let envoy =
        Envoy::start_with(&agent.socket, &EXAMPLE_CONFIG.replace(SERVICE_ROUTE, route), &[]);
    let mut reader = agent.accept(&build_config());
    for response in [RESPONSE, ""] {
        let mut user = Wire::connect(envoy.users);
        user.send(&REQUEST.replace("host:", "x-debug: 1\r\nhost:"));
        let mut service = envoy.service.accept();
        assert_contains(&service.read_until("ping"), "POST /v2/orders?a=%20 ");
        service.send(&response.replace("content-length", "connection: close\r\ncontent-length"));
        drop(service);
        let request = wait_for_capture(&mut reader).exchange.request;
        assert_eq!([&request.authority, &request.target], ["checkout.test", "/v2/orders?a=%20"]);
        assert_eq!(request.headers.get("x-tenant"), Some(&b"north"[..]));
        assert_eq!(request.headers.get("x-debug"), None);
    }
}

#[test]
fn interim_responses_and_bodiless_responses_end_correctly() {
    let mut agent = TestAgent::start();
    let envoy = Envoy::start(&agent.socket);
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.users);
    user.send("HEAD / HTTP/1.1\r\nhost: shop.test\r\nconnection: upgrade\r\nupgrade: h2c\r\n\r\n");
    let mut service = envoy.service.accept();
    service.read_head();
    service.send("HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\ncontent-length: 4\r\n\r\n");
    let outcome = wait_for_capture(&mut reader).exchange.outcome;
    let response = outcome.response().unwrap();
    assert_eq!((response.status, response.body.len()), (200, 0));
}

/// The module's import of one callback is redirected to a library that reports `SIZE_MAX` body
/// chunks, so that its allocation for them panics.
#[test]
fn a_panic_in_a_hook_costs_only_that_copy() {
    let mut agent = TestAgent::start();
    let directory = agent.directory.path().to_owned();
    write_patched_module(&directory, "get_body_chunks_size", "get_body_chunks_huge");
    let (source, library) = (directory.join("callback.c"), directory.join("callback.so"));
    fs::write(
        &source,
        "long envoy_dynamic_module_callback_http_get_body_chunks_huge() { return -1; }",
    )
    .unwrap();
    run_expecting(0, Command::new("cc").arg("-shared").arg(source).arg("-o").arg(&library));
    let environment = [(SEARCH_PATH_VARIABLE, &*directory), ("LD_PRELOAD", &library)];
    let envoy = Envoy::start_with(&agent.socket, EXAMPLE_CONFIG, &environment);
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.users);
    user.send(REQUEST);
    let mut service = envoy.service.accept();
    service.read_until("ping");
    service.send(RESPONSE);
    assert_contains(&user.read_until("pong"), "HTTP/1.1 201");
    envoy.wait_for_counter("inbound.dropped.tee_panic", 1);

    user.send("GET /bodiless HTTP/1.1\r\nhost: shop.test\r\n\r\n");
    service.read_head();
    service.send("HTTP/1.1 204 No Content\r\n\r\n");
    assert_eq!(wait_for_capture(&mut reader).exchange.request.target, "/bodiless");
    let counters = reader.read_counters().inbound;
    assert_eq!((counters.copied, counters.dropped.get(DropReason::TeePanic)), (2, 1));
}

/// With lazy binding, Envoy would load the module and crash at the first request body.
#[test]
fn an_envoy_without_an_imported_callback_rejects_the_module_at_load() {
    let directory = tempfile::tempdir().unwrap();
    write_patched_module(directory.path(), "get_body_chunks_size", "get_body_chunks_next");
    let mut command = build_command(EXAMPLE_CONFIG);
    command.env(SEARCH_PATH_VARIABLE, directory.path()).args(["--mode", "validate"]);
    assert_contains(&run_expecting(1, &mut command), "get_body_chunks_next");
}

/// An agent of another layout version keeps the connection open, and never touches the ring.
#[test]
fn an_agent_of_another_version_costs_only_copies_until_it_is_replaced() {
    let mut agent = TestAgent::start();
    agent.socket = agent.directory.path().join("other.sock");
    let listener =
        net::socket_with(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)
            .unwrap();
    net::bind(&listener, &SocketAddrUnix::new(&agent.socket).unwrap()).unwrap();
    net::listen(&listener, 1).unwrap();
    let envoy = Envoy::start(&agent.socket);
    let connection = net::accept_with(&listener, SocketFlags::CLOEXEC).unwrap();
    net::recv(&connection, &mut [0; 256], RecvFlags::empty()).unwrap();
    let mut user = Wire::connect(envoy.users);
    user.send(REQUEST);
    let mut service = envoy.service.accept();
    service.read_until("ping");
    service.send(RESPONSE);
    assert_contains(&user.read_until("pong"), "HTTP/1.1 201");

    drop((listener, connection));
    fs::remove_file(&agent.socket).unwrap();
    agent.listener = shadowtee_tee::TeeListener::bind(&agent.socket).unwrap();
    let mut reader = agent.accept(&build_config());
    user.send(REQUEST);
    service.read_until("ping");
    service.send(RESPONSE);
    assert_eq!(wait_for_capture(&mut reader).exchange.request.body, "ping");
    let counters = reader.read_counters().inbound;
    assert_eq!((counters.copied, counters.dropped.get(DropReason::NoLease)), (2, 1));
}

#[test]
fn the_module_connects_and_copies_while_its_log_is_unwritable() {
    for output in UnwritableOutput::create_each_kind() {
        let mut agent = TestAgent::start();
        let envoy = Envoy::start_command(&agent.socket, EXAMPLE_CONFIG, |command| {
            command.args(["--log-path", "/dev/null"]).stderr(output.to_stdio())
        });
        drop(agent.accept(&build_config()));
        let mut reader = agent.accept(&build_config());
        let mut user = Wire::connect(envoy.users);
        user.send(REQUEST);
        let mut service = envoy.service.accept();
        service.read_until("ping");
        service.send(RESPONSE);
        assert_contains(&user.read_until("pong"), "HTTP/1.1 201");
        assert_eq!(wait_for_capture(&mut reader).exchange.request.body, "ping");
    }
}

const REDIRECT_POLICY: &str = "internal_redirect_policy: \
    {max_internal_redirects: 2, redirect_response_codes: [302, 303]}";

fn build_redirect(status: u16, target: &str) -> String {
    format!(
        "HTTP/1.1 {status} A\r\nlocation: http://shop.test{target}\r\nconnection: close\r\n\r\n"
    )
}

#[test]
fn a_call_that_envoy_redirects_is_copied_once_as_its_caller_saw_it() {
    let mut agent = TestAgent::start();
    let config = EXAMPLE_CONFIG
        .replace("{cluster: provider}", &format!("{{cluster: provider, {REDIRECT_POLICY}}}"));
    let envoy = Envoy::start_with(&agent.socket, &config, &[]);
    let mut reader = agent.accept(&build_config());
    let context =
        CallContext { parent: shadowtee_capture::CaptureId([1; 16]), slot: Default::default() };
    for member in ["shadowtee=sampling".to_owned(), context.to_string()] {
        let mut caller = Wire::connect(envoy.calls);
        caller.send(&REQUEST.replace("host:", &format!("baggage: {member}\r\nhost:")));
        let final_response = RESPONSE.replace("content-", "connection: close\r\ncontent-");
        for response in [build_redirect(302, "/a"), build_redirect(302, "/b"), final_response] {
            let mut provider = envoy.provider.accept();
            assert!(!provider.read_until("ping").contains("baggage"));
            provider.send(&response);
        }
        assert_contains(&caller.read_until("pong"), "HTTP/1.1 201");
    }
    let call = wait_for_capture(&mut reader);
    assert!(call.origin == RawOrigin::Call(context));
    let (request, response) = (call.exchange.request, call.exchange.outcome.response().unwrap());
    assert_eq!((request.target.as_str(), &request.body[..]), ("/orders?a=%20", &b"ping"[..]));
    assert_eq!((response.status, &response.body[..]), (201, &b"pong"[..]));
    envoy.wait_for_counter("outbound.published", 1);
    envoy.wait_for_counter("outbound.ineligible.sampling", 1);
    assert_eq!(reader.read_counters().calls.copied, 1);
}

/// Envoy discards the redirect's body, so the response cannot be compared.
#[test]
fn a_request_that_envoy_redirects_leaves_a_gap_in_its_session() {
    let mut agent = TestAgent::start();
    let route = format!("route: {{cluster: service, {REDIRECT_POLICY}}}");
    let envoy =
        Envoy::start_with(&agent.socket, &EXAMPLE_CONFIG.replace(SERVICE_ROUTE, &route), &[]);
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.users);
    user.send(&REQUEST.replace("host:", "x-customer: 7\r\nhost:"));
    for response in [&build_redirect(303, "/orders/1"), RESPONSE] {
        let mut service = envoy.service.accept();
        service.read_until(if response == RESPONSE { "\r\n\r\n" } else { "ping" });
        service.send(response);
    }
    let request = wait_for_capture(&mut reader).exchange.request;
    assert_eq!([&request.method, &request.target], ["GET", "/orders/1"]);
    let session = reader.get_dropped_request(0).unwrap().session;
    assert!(session == shadowtee_capture::SessionHash::from_key(b"7"));
}

#[test]
fn a_normal_exit_without_an_agent_leaves_exact_counters() {
    let directory = tempfile::tempdir().unwrap();
    let socket = directory.path().join("tee.sock");
    let mut envoy = Envoy::start(&socket);
    // Envoy answers only once its main loop, which handles signals, is running.
    envoy.wait_for_counter("inbound.published", 0);
    let process_id = rustix::process::Pid::from_child(&envoy.process.0);
    rustix::process::kill_process(process_id, rustix::process::Signal::TERM).unwrap();
    assert!(wait_until("the exit", || envoy.process.0.try_wait().unwrap()).success());
    let files = shadowtee_tee::CounterFile::list(&socket);
    assert_eq!(Vec::from_iter(files.iter().map(|file| file.record.is_final)), [true]);
}

#[test]
fn a_direct_response_is_ineligible_and_leaves_no_gap() {
    let mut agent = TestAgent::start();
    let config = EXAMPLE_CONFIG.replace(SERVICE_ROUTE, "direct_response: {status: 204}");
    let envoy = Envoy::start_with(&agent.socket, &config, &[]);
    let reader = agent.accept(&build_config());
    let request = "GET /robots.txt HTTP/1.1\r\nhost: a\r\nx-customer: 7\r\n\r\n";
    assert_contains(&Wire::connect(envoy.users).send(request).read_head(), "HTTP/1.1 204");
    envoy.wait_for_counter("inbound.ineligible.route_filter", 1);
    assert_eq!((reader.read_counters().inbound.copied, reader.count_untraced_drops()), (0, 0));
    assert!(reader.get_dropped_request(0).is_none());
}

#[test]
fn a_request_with_its_whole_length_is_complete_without_end_stream() {
    let (data, headers, settings, end_headers) = (0, 1, 4, 4);
    let mut agent = TestAgent::start();
    let envoy = Envoy::start(&agent.socket);
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.users);
    user.send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
    send_http2_frame(&mut user, settings, 0, 0, b"");
    // HPACK for `POST http://a/` and `content-length: 4`.
    send_http2_frame(&mut user, headers, end_headers, 1, b"\x83\x86\x84\x01\x01a\x0f\x0d\x014");
    send_http2_frame(&mut user, data, 0, 1, b"ping");
    let mut service = envoy.service.accept();
    service.read_until("ping");
    service.send(RESPONSE);
    assert_eq!(wait_for_capture(&mut reader).exchange.request.body, "ping");
}

/// B9: the router adds the field before any filter sees the response.
#[test]
#[should_panic(expected = "the capture has the route's field")]
fn a_field_that_the_route_adds_to_the_response_is_not_copied() {
    let mut agent = TestAgent::start();
    let route = format!(
        "response_headers_to_add: [{{header: {{key: x-edge, value: a}}}}], {SERVICE_ROUTE}"
    );
    let envoy =
        Envoy::start_with(&agent.socket, &EXAMPLE_CONFIG.replace(SERVICE_ROUTE, &route), &[]);
    let mut reader = agent.accept(&build_config());
    let mut user = Wire::connect(envoy.users);
    user.send(REQUEST);
    let mut service = envoy.service.accept();
    service.read_until("ping");
    service.send(RESPONSE);
    let outcome = wait_for_capture(&mut reader).exchange.outcome;
    let field = outcome.response().unwrap().headers.get("x-edge");
    assert_eq!(field, None, "the capture has the route's field");
}
