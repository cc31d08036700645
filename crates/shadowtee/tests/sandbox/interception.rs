//! What real clients get from the interceptor, and what the worker learns.

use std::time::Duration;

use shadowtee_capture::*;
use shadowtee_config::ServiceConfig;
use shadowtee_interceptor::{InterceptorEvent, PendingCall, Refusal, RefusalReason};
use shadowtee_sandbox::{InterceptorEvents, KernelRefusal, ProcessSpec, Sandbox, SandboxSpec};

use crate::support::*;

const EGRESS: &str = r#"
origins = ["https://pay.test", "http://pay.test", "https://sms.test:8443", "http://127.0.0.1:9001",
           "https://192.0.2.9", "http://[2001:db8::9]:8080"]
ca_bundle_paths = ["/opt/sdk/trusted.pem"]
kafka.bus.addresses = ["kafka.test:9092"]
[[stub]]
method = "GET"
url = "https://flags.test/v1/{project}/flags"
headers = { x-source = "stub" }
body = "enabled"
"#;
const PROXY_URL: &str = "http://user:password@proxy.test:3128";
const RECORDING_ID: CaptureId = CaptureId([9; 16]);

struct Harness {
    sandbox: Sandbox,
    events: InterceptorEvents,
    /// Every event except calls, and packets, which the kernel's counters have.
    other_events: Vec<InterceptorEvent>,
}

impl Harness {
    async fn start() -> Self {
        let environment = [("https_proxy".into(), PROXY_URL.into())].into();
        let service = Some(ServiceConfig { port: 8080, environment, ..ServiceConfig::default() });
        let (sandbox, events) =
            Sandbox::create(SandboxSpec { service, ..build_sandbox_spec(EGRESS) }).await.unwrap();
        let harness = Self { sandbox, events, other_events: Vec::new() };
        let interfaces = run_process(
            &harness.sandbox,
            build_shell_spec("ip -brief link show up | cut -d' ' -f1"),
        )
        .await;
        assert_eq!(get_successful_stdout(&interfaces), "lo\n");
        harness
    }

    /// `$BAGGAGE` is a header with [`build_context`]'s member.
    async fn run_script(
        &mut self,
        script: &str,
        mut handle_call: impl FnMut(PendingCall),
    ) -> String {
        let environment = [("BAGGAGE".into(), format!("baggage: a=1,{}", build_context()))].into();
        let run =
            run_process(&self.sandbox, ProcessSpec { environment, ..build_shell_spec(script) });
        tokio::pin!(run);
        loop {
            tokio::select! {
                biased;
                event = self.events.receive() => match event.unwrap() {
                    // A worker does this for a method that its policy does not describe.
                    InterceptorEvent::Call(call) if call.is_open && call.request.path() != "/TwoWay" => {
                        call.responder.refuse(RefusalReason::UnsupportedProtocol)
                    }
                    InterceptorEvent::Call(call) => handle_call(call),
                    InterceptorEvent::PacketRefused(_) => {}
                    event => self.other_events.push(event),
                },
                output = &mut run => return get_successful_stdout(&output),
            }
        }
    }

    async fn take_refusal(&mut self) -> Refusal {
        let event = match self.other_events.is_empty() {
            true => tokio::time::timeout(TIMEOUT, self.events.receive()).await.unwrap().unwrap(),
            false => self.other_events.remove(0),
        };
        let InterceptorEvent::Refused(refusal) = event else { panic!("unexpected {event:?}") };
        refusal
    }
}

fn build_context() -> CallContext {
    CallContext { parent: CaptureId([7; 16]), slot: Slot::from_hash(12) }
}

fn build_outcome(status: u16, body: String) -> Outcome {
    // Production's length is that of the unmasked body.
    let headers = Headers::from_iter([("content-length", "1"), ("transfer-encoding", "chunked")]);
    Outcome::Response(Response { status, headers, body: body.into(), ..Response::default() })
}

fn echo_call(call: PendingCall) {
    let Request { method, scheme, authority, target, body, .. } = &call.request;
    let text = format!("{method} {scheme:?} {authority} {target} {}", body.len());
    call.responder.answer(RECORDING_ID, &build_outcome(200, text), Duration::ZERO);
}

#[tokio::test]
async fn answers_every_protocol_on_every_kind_of_declared_address() {
    let cases = [
        ("--http1.1 http://pay.test/a?b=1", "GET Http pay.test /a?b=1 0 1.1"),
        ("--http2-prior-knowledge http://pay.test/a", "GET Http pay.test /a 0 2"),
        ("--http2 http://pay.test/a", "GET Http pay.test /a 0 1.1"),
        ("--http1.1 https://pay.test/a -d body", "POST Https pay.test /a 4 1.1"),
        (
            "--http2 https://sms.test:8443/a --data-binary @/tmp/large",
            "POST Https sms.test:8443 /a 5000000 2",
        ),
        ("--http1.1 https://pay.test/a -T - </tmp/large", "PUT Https pay.test /a 5000000 1.1"),
        (
            "--tls-max 1.2 --cacert /opt/sdk/trusted.pem https://pay.test/",
            "GET Https pay.test / 0 2",
        ),
        ("http://localhost:9001/ -H 'Host: inventory'", "GET Http inventory / 0 1.1"),
        ("https://192.0.2.9/", "GET Https 192.0.2.9 / 0 2"),
        ("'http://[2001:db8::9]:8080/'", "GET Http [2001:db8::9]:8080 / 0 1.1"),
        (&format!("--proxy {PROXY_URL} https://pay.test/a"), "GET Https pay.test /a 0 2"),
        (&format!("--proxy {PROXY_URL} http://pay.test/a"), "GET Http pay.test /a 0 1.1"),
    ];
    let mut script = String::from("set -e; head -c 5000000 /dev/zero >/tmp/large\n");
    for (arguments, _) in cases {
        script += &format!("curl -sS -H \"$BAGGAGE\" -w ' %{{http_version}}\\n' {arguments}\n");
    }
    let mut harness = Harness::start().await;
    let check_call = |call: PendingCall| {
        assert_eq!(call.context, Some(build_context()));
        assert_eq!(call.request.headers.get("baggage"), Some(&b"a=1"[..]));
        assert_eq!(call.request.headers.get("proxy-authorization"), None);
        echo_call(call);
    };
    let output = harness.run_script(&script, check_call).await;
    assert_eq!(output.lines().collect::<Vec<_>>(), cases.map(|case| case.1));
    assert!(harness.other_events.is_empty(), "{:?}", harness.other_events);
    assert_eq!(harness.sandbox.take_kernel_refusals().await.unwrap(), []);
}

#[tokio::test]
async fn a_service_can_listen_on_a_port_that_it_also_calls() {
    let script = "
import socket, urllib.request
listener = socket.create_server(('', 443))
print(urllib.request.urlopen('https://pay.test/a').read().decode())
socket.create_connection((socket.gethostname(), 443))
listener.accept()";
    let output =
        Harness::start().await.run_script(&format!("{PYTHON} -c \"{script}\""), echo_call).await;
    assert_eq!(output, "GET Https pay.test /a 0\n");
}

#[tokio::test]
async fn concurrent_calls_get_their_own_answers_in_any_order() {
    let mut held_calls = Vec::new();
    let answer_in_reverse = |call| {
        held_calls.push(call);
        if held_calls.len() == 40 {
            held_calls.drain(..).rev().for_each(echo_call);
        }
    };
    let script = "cd /tmp; curl -sS --parallel -o '#1' 'https://pay.test/[10-49]'; for name in ??; do echo $name $(cat $name); done";
    let expected: String =
        (10..50).map(|index| format!("{index} GET Https pay.test /{index} 0\n")).collect();
    assert_eq!(Harness::start().await.run_script(script, answer_in_reverse).await, expected);
}

#[tokio::test]
async fn reproduces_recorded_failures_and_trailers() {
    let handle_call = |call: PendingCall| {
        let trailers = Headers::from_iter([("grpc-status", "5")]);
        let (outcome, latency) = match call.request.path() {
            "/reset" => (Outcome::Failure(Failure::Reset), Duration::ZERO),
            "/timeout" => (Outcome::Failure(Failure::Timeout), TIMEOUT),
            "/short-timeout" => (Outcome::Failure(Failure::Timeout), Duration::ZERO),
            _ => (
                Outcome::Response(Response {
                    status: 200,
                    body: "x".into(),
                    trailers,
                    ..Default::default()
                }),
                TIMEOUT,
            ),
        };
        call.responder.answer(RECORDING_ID, &outcome, latency);
    };
    let script = "
        curl -s http://pay.test/reset; echo $?
        curl -s --http2 https://pay.test/reset; echo $?
        curl -s --max-time 1 http://pay.test/timeout; echo $?
        curl -s http://pay.test/short-timeout; echo $?
        curl -s --http2 -D - -o /dev/null https://pay.test/trailers | grep grpc";
    // curl's statuses: 52 is an empty reply, 92 a reset stream and 28 a timeout.
    let mut harness = Harness::start().await;
    assert_eq!(harness.run_script(script, handle_call).await, "52\n92\n28\n52\ngrpc-status: 5\r\n");
    let is_unexpired = |event: &&_| matches!(event, InterceptorEvent::TimeoutUnexpired { .. });
    assert_eq!(harness.other_events.iter().filter(is_unexpired).count(), 1);
}

#[tokio::test]
async fn a_partial_response_is_sent_and_then_stalls_or_is_reset() {
    let handle_call = |call: PendingCall| {
        let (failure, body) = match call.request.path() {
            "/reset" => (Failure::Reset, "start "),
            "/stall" => (Failure::Timeout, "start "),
            _ => (Failure::Timeout, ""),
        };
        let headers = Headers::from_iter([("content-length", "6")]);
        let response = Response { status: 202, headers, body: body.into(), ..Response::default() };
        let partial = PartialResponse { response, failure, body_duration: TIMEOUT };
        call.responder.answer(RECORDING_ID, &Outcome::Partial(partial.into()), Duration::ZERO);
    };
    let script = r#"
        for url in http://pay.test https://pay.test; do
            for path in reset stall head; do
                curl -s -H "$BAGGAGE" --max-time 1 -w '%{http_code} [%header{content-length}] ' $url/$path
                echo $?
            done
        done"#;
    let mut harness = Harness::start().await;
    // curl's statuses: 18 is a truncated body, 92 a reset stream and 28 a timeout.
    let stalled = "start 202 [] 28\n202 [6] 28\n";
    assert_eq!(
        harness.run_script(script, handle_call).await,
        format!("start 202 [] 18\n{stalled}start 202 [] 92\n{stalled}")
    );
    let is_expected = |event: &InterceptorEvent| matches!(event, InterceptorEvent::BodyAwaited { recording_id: RECORDING_ID, context } if *context == Some(build_context()));
    assert_eq!(harness.other_events.iter().map(is_expected).collect::<Vec<_>>(), [true; 4]);
}

#[tokio::test]
async fn a_stub_answers_its_route_and_other_calls_get_a_clear_error() {
    let script = "curl -sS -w ' %header{x-source}\\n' https://flags.test/v1/shop/flags?all=1
                  curl -sS -w ' %{http_code}' -X POST https://flags.test/v1/shop/flags";
    let mut harness = Harness::start().await;
    let output = harness.run_script(script, drop).await;
    assert_contains(&output, "enabled stub\n");
    assert_contains(
        &output,
        "shadowtee refused the call to flags.test:443: Production made no corresponding call",
    );
    assert!(output.ends_with(" 501"), "{output}");
    assert!(
        matches!(&harness.other_events[..], [InterceptorEvent::Stubbed { request, .. }] if request.target == "/v1/shop/flags?all=1")
    );
}

#[tokio::test]
async fn a_call_to_an_undeclared_destination_is_attributed_to_its_request() {
    let mut harness = Harness::start().await;
    for (arguments, destination) in [
        ("http://analytics.test/events", "analytics.test:80"),
        ("https://Analytics.test:444/events", "analytics.test:444"),
        ("http://pay.test:81/events", "pay.test:81"),
        ("http://analytics.test/events -H 'Host: pay.test'", "analytics.test:80"),
        (&format!("--proxy {PROXY_URL} https://other.test/events"), "other.test:443"),
        (&format!("--proxy {PROXY_URL} http://other.test/events"), "other.test:80"),
    ] {
        let script =
            format!("curl -sS -o /dev/null -w '%{{http_code}}' -H \"$BAGGAGE\" {arguments}");
        assert_eq!(harness.run_script(&script, |call| panic!("{call:?}")).await, "501");
        let refusal = harness.take_refusal().await;
        assert_eq!(
            (refusal.destination.as_str(), refusal.reason),
            (destination, RefusalReason::UndeclaredDestination)
        );
        assert_eq!(
            (refusal.context, refusal.request.unwrap().path()),
            (Some(build_context()), "/events")
        );
    }
    assert!(harness.other_events.is_empty(), "{:?}", harness.other_events);
}

#[tokio::test]
async fn each_kind_of_failed_connection_gets_its_own_diagnosis() {
    let run_python = |code: &str| format!("! {PYTHON} -c \"import smtplib, socket, ssl; {code}\"");
    let mut harness = Harness::start().await;
    for (script, destination, reason) in [
        (
            run_python(
                "ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_socket(socket.create_connection(('pay.test', 443)), server_hostname='pay.test')",
            ),
            "pay.test:443",
            RefusalReason::TlsHandshakeFailed,
        ),
        (
            run_python("smtplib.SMTP('mail.test')"),
            "mail.test:25",
            RefusalReason::UndeclaredDestination,
        ),
        (
            "! redis-cli -h pay.test -p 80 ping".into(),
            "pay.test:80",
            RefusalReason::UnsupportedProtocol,
        ),
        (
            "curl -s http://pay.test -H 'Upgrade: websocket'".into(),
            "pay.test:80",
            RefusalReason::UnsupportedProtocol,
        ),
        (
            "head -c 70000000 /dev/zero | curl -s -T - http://pay.test".into(),
            "pay.test:80",
            RefusalReason::BodyTooLarge,
        ),
    ] {
        harness.run_script(&script, |call| panic!("{call:?}")).await;
        let refusal = harness.take_refusal().await;
        assert_eq!((refusal.destination.as_str(), refusal.reason), (destination, reason));
    }
}

#[tokio::test]
async fn a_bidirectional_grpc_stream_is_refused_and_a_unary_call_is_answered() {
    let script = "
const session = require('node:http2').connect('https://pay.test');
const call = (path, isEnded) => new Promise(resolve => {
    const stream = session.request({':method': 'POST', ':path': path, 'content-type': 'application/grpc'});
    stream[isEnded ? 'end' : 'write'](Buffer.alloc(5));
    stream.on('response', headers => resolve(console.log(headers[':status'], headers['grpc-status'])));
});
call('/Unary', true).then(() => call('/Stream', false)).then(() => process.exit());";
    let mut harness = Harness::start().await;
    let output = harness.run_script(&format!("NO_COLOR=1 node -e \"{script}\""), echo_call).await;
    assert_eq!(output, "200 undefined\n200 12\n");
    let Refusal { reason, request, .. } = harness.take_refusal().await;
    assert_eq!((reason, request.unwrap().path()), (RefusalReason::UnsupportedProtocol, "/Stream"));
}

#[tokio::test]
async fn a_two_way_stream_without_a_response_message_is_read_past_a_pause() {
    let script = "
const session = require('node:http2').connect('https://pay.test');
const call = () => new Promise(resolve => {
    const stream = session.request({':method': 'POST', ':path': '/TwoWay', 'content-type': 'application/grpc'});
    stream.write(Buffer.alloc(5), () => setTimeout(() => stream.end(Buffer.alloc(5)), 100));
    stream.on('response', resolve).on('error', resolve);
});
call().then(call).then(call).then(() => process.exit());";
    let mut body_lengths = Vec::new();
    let answer_call = |call: PendingCall| {
        body_lengths.extend((!call.is_open).then_some(call.request.body.len()));
        call.responder.answer(RECORDING_ID, &build_outcome(200, String::new()), Duration::ZERO);
    };
    Harness::start().await.run_script(&format!("node -e \"{script}\""), answer_call).await;
    // A busy host can stretch one pause beyond the idle timeout.
    assert!(body_lengths.len() == 3 && body_lengths.contains(&10), "{body_lengths:?}");
}

#[tokio::test]
async fn a_silent_disconnect_is_a_rejection_only_until_a_client_trusts_the_origin() {
    let disconnect = format!(
        "{PYTHON} -c \"import socket, ssl; ssl.create_default_context().wrap_socket(\
         socket.create_connection(('pay.test', 443)), server_hostname='pay.test').close()\""
    );
    let mut harness = Harness::start().await;
    harness.run_script(&disconnect, drop).await;
    assert_eq!(harness.take_refusal().await.reason, RefusalReason::TlsHandshakeFailed);
    let script = format!("curl -s https://pay.test && {disconnect} && curl -s http://last.test");
    harness.run_script(&script, echo_call).await;
    assert_eq!(harness.take_refusal().await.destination, "last.test:80");
}

#[tokio::test]
async fn kernel_counts_stay_exact_past_the_limit_on_destinations() {
    let script = "
import socket
for _ in range(3):
    socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', ('statsd.test', 8125))
for port in range(10000, 15000):
    socket.socket().connect_ex(('192.0.2.1', port))";
    let mut harness = Harness::start().await;
    harness.run_script(&format!("{PYTHON} -c \"{script}\""), drop).await;
    let refusals = harness.sandbox.take_kernel_refusals().await.unwrap();
    assert_eq!(refusals.iter().map(|refusal| refusal.count).sum::<u64>(), 5003);
    assert!(
        refusals.contains(&KernelRefusal { destination: "statsd.test:8125/udp".into(), count: 3 })
    );
    assert_eq!(refusals.last().unwrap().destination, KernelRefusal::UNRECORDED_DESTINATION);
    assert_eq!(harness.sandbox.take_kernel_refusals().await.unwrap(), []);
}

#[tokio::test]
async fn dns_works_over_tcp_and_has_no_reverse_zone() {
    let script = "RES_OPTIONS=use-vc getent -s dns hosts pay.test; ! getent -s dns hosts 192.0.2.1";
    let output = Harness::start().await.run_script(script, drop).await;
    let words: Vec<_> = output.split_whitespace().collect();
    assert!(words[0].starts_with("198.18.") && words[1] == "pay.test", "{output}");
}

#[tokio::test]
async fn calls_are_refused_once_the_worker_stops_listening() {
    let Harness { sandbox, .. } = Harness::start().await;
    let script = "curl -s https://flags.test/v1/a/flags; curl -s -o /dev/null -w ' %{http_code}' https://pay.test";
    assert_eq!(
        get_successful_stdout(&run_process(&sandbox, build_shell_spec(script)).await),
        "enabled 501"
    );
}

#[tokio::test]
async fn refuses_an_invalid_or_oversized_kafka_frame_at_once_and_keeps_serving() {
    let mut harness = Harness::start().await;
    // Prints how many bytes arrive before the sink closes the connection, up to 8.
    let format_script = |frame: &str| {
        format!(
            r#"{PYTHON} -c "import socket
connection = socket.create_connection(('kafka.test', 9092))
connection.sendall(bytes.fromhex('{frame}'))
print(len(connection.makefile('rb').read(8)))""#
        )
    };
    for (frame, expected_reason) in [
        ("7fffffff", RefusalReason::KafkaRequestTooLarge),
        ("00000002 0003", RefusalReason::InvalidKafkaRequest),
        // A Metadata request that claims 2^31 - 1 topics.
        ("0000000e 0003 0001 00000001 0000 7fffffff", RefusalReason::InvalidKafkaRequest),
    ] {
        assert_eq!(harness.run_script(&format_script(frame), drop).await, "0\n");
        assert!(matches!(harness.other_events.remove(0), InterceptorEvent::KafkaConnected));
        let refusal = harness.take_refusal().await;
        assert_eq!((&*refusal.destination, refusal.reason), ("kafka.test:9092", expected_reason));
    }
    let api_versions_request = "0000000a 0012 0000 00000001 0000";
    assert_eq!(harness.run_script(&format_script(api_versions_request), drop).await, "8\n");
}

/// With `MSG_MORE`, the request arrives together with the FIN.
fn build_abandoned_call(host: &str, content_length: usize) -> String {
    let request = format!(
        r"POST /a HTTP/1.1\r\nHost: {host}\r\nContent-Length: {content_length}\r\n\r\nping"
    );
    format!(
        "{PYTHON} -c \"import socket; connection = socket.create_connection(('{host}', 80)); \
         connection.send(b'{request}', socket.MSG_MORE); connection.close()\""
    )
}

#[tokio::test]
async fn a_call_is_reported_although_its_client_does_not_wait() {
    let mut harness = Harness::start().await;
    run_process(&harness.sandbox, build_shell_spec(&build_abandoned_call("pay.test", 4))).await;
    let event = tokio::time::timeout(TIMEOUT, harness.events.receive()).await.unwrap().unwrap();
    let InterceptorEvent::Call(call) = event else { panic!("unexpected {event:?}") };
    assert_eq!(call.request.body, "ping");

    for (host, content_length, reason) in [
        ("sms.partner.test", 4, RefusalReason::UndeclaredDestination),
        ("sms.partner.test", 9, RefusalReason::UndeclaredDestination),
        ("pay.test", 9, RefusalReason::UnsupportedProtocol),
    ] {
        let script = build_abandoned_call(host, content_length);
        harness.run_script(&script, |call| panic!("{call:?}")).await;
        let refusal = harness.take_refusal().await;
        assert_eq!((refusal.destination, refusal.reason), (format!("{host}:80"), reason));
    }
}

#[tokio::test]
async fn http2_calls_that_arrive_with_their_connections_close_are_reported() {
    // The header block is HPACK for `POST http://pay.test/`.
    let source = r#"
import socket
def encode_frame(kind, flags, stream_id, payload):
    return bytes([0, 0, len(payload), kind, flags, 0, 0, 0, stream_id]) + payload
output = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + encode_frame(4, 0, 0, b"")
for stream_id in (1, 3):
    output += encode_frame(1, 4, stream_id, b"\x83\x86\x84\x01\x08pay.test")
    output += encode_frame(0, 1, stream_id, b"ping")
connection = socket.create_connection(("pay.test", 80))
connection.send(output, socket.MSG_MORE)
connection.close()
"#;
    let mut harness = Harness::start().await;
    let command = [PYTHON, "-c", source].map(String::from).into();
    run_process(&harness.sandbox, ProcessSpec { command, ..ProcessSpec::default() }).await;
    for _ in 0..2 {
        let event = tokio::time::timeout(TIMEOUT, harness.events.receive()).await.unwrap().unwrap();
        let InterceptorEvent::Call(call) = event else { panic!("unexpected {event:?}") };
        assert_eq!(call.request.body, "ping");
    }
}

#[tokio::test]
async fn an_srv_lookup_of_an_undeclared_host_is_a_refusal() {
    let lookups = ["_grpclb._tcp.pay.test", "_mongodb._tcp.orders.test"]
        .map(|name| format!("node -e \"require('dns').resolveSrv('{name}', () => {{}})\""));
    let mut harness = Harness::start().await;
    harness.run_script(&lookups.join("; "), |call| panic!("{call:?}")).await;
    assert_eq!(harness.take_refusal().await.destination, "orders.test");
}
