//! Upstreams that close connections which the proxy would reuse.

use std::net::Shutdown;
use std::time::{Duration, Instant};

use shadowtee_capture::{CallContext, DropReason, RawOrigin, SessionHash};
use shadowtee_proxy::Mode;
use shadowtee_testing::{assert_contains, wait_until};
use socket2::{SockFilter, SockRef};

use crate::frames::*;
use crate::harness::*;
use crate::support::wait_for_capture;
use crate::support::wire::{Upstream, Wire};

/// Sends `POST` on a new connection. Returns that, and the upstream's new connection unless the
/// request arrived on `idle_server`.
fn send_post(
    proxy: &RunningProxy,
    upstream: &Upstream,
    idle_server: &Wire,
) -> (Wire, Option<Wire>) {
    idle_server.0.set_nonblocking(true).unwrap();
    let mut client = proxy.connect();
    client.send(POST);
    let new_server = wait_until("the request", || {
        let has_input = idle_server.0.peek(&mut [0]).is_ok_and(|count| count > 0);
        let accepted = upstream.listener.accept().ok().map(|(server, _)| Some(Wire(server)));
        accepted.or(has_input.then_some(None))
    });
    (client, new_server)
}

/// The upstream is about to close its first connection when another client's request arrives.
#[test]
fn a_post_avoids_a_connection_that_may_be_closing() {
    for is_gateway in [true, false] {
        let is_reused = wait_until("an attempt within the probe's duration", || {
            let (upstream, started_at) = (Upstream::bind(), Instant::now());
            let proxy = RunningProxy::start(match is_gateway {
                true => build_gateway(&upstream.url()),
                false => build_options(Mode::Recorder(upstream.url().parse().unwrap())),
            });
            let (mut client, mut server) = proxy.open(&upstream, POST);
            server.read_until("ping");
            server.send(OK);
            client.expect(OK);
            let is_reused = send_post(&proxy, &upstream, &server).1.is_none();
            (started_at.elapsed() < Duration::from_secs(1)).then_some(is_reused)
        });
        assert!(!is_reused, "is_gateway is {is_gateway}");
    }
}

#[test]
fn clients_share_the_connections_of_a_persistent_upstream() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let (mut client, mut server) = proxy.open(&upstream, POST);
    server.expect(POST).send(OK);
    client.expect(OK).send(POST);
    server.expect(POST).send(OK);
    client.expect(OK);
    assert!(send_post(&proxy, &upstream, &server).1.is_none());
}

#[test]
fn a_post_avoids_a_connection_at_the_upstreams_unannounced_request_limit() {
    let is_reused = wait_until("an attempt that observes the connection only briefly", || {
        let (proxy, upstream) = RunningProxy::start_gateway();
        let answer_three_requests = || {
            let (mut client, mut server) = proxy.open(&upstream, POST);
            for _ in 0..2 {
                server.expect(POST).send(OK);
                client.expect(OK).send(POST);
            }
            let answered_at = Instant::now();
            server.expect(POST).send(OK);
            client.expect(OK);
            (client, server, answered_at)
        };
        let (mut client, mut server, _) = answer_three_requests();
        client.send(POST);
        server.expect(POST);
        drop(server);
        client.expect("HTTP/1.1 502");

        let (_client, server, answered_at) = answer_three_requests();
        let is_reused = send_post(&proxy, &upstream, &server).1.is_none();
        (answered_at.elapsed() < Duration::from_millis(200)).then_some(is_reused)
    });
    assert!(!is_reused);
}

/// A socket filter delays the request until its retransmission, so the FIN does not acknowledge it.
#[test]
fn a_post_that_crosses_the_upstreams_half_close_is_not_sent_again() {
    let drop_packet = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    let drop_packets = [drop_packet];
    let (_proxy, upstream, mut client) = wait_until("a request that precedes the FIN", || {
        let upstream = Upstream::bind();
        let (proxy, reader) = RunningProxy::start_with_tee(build_gateway(&upstream.url()));
        let (mut client, mut server) = proxy.open(&upstream, POST);
        server.read_until("ping");
        server.send(OK);
        client.expect(OK).send(POST);
        server.read_until("ping");
        server.send(OK);
        client.expect(OK);
        SockRef::from(&server.0).attach_filter(&drop_packets).unwrap();
        client.send(POST);
        wait_until("the request", || (reader.read_counters().inbound.copied == 3).then_some(()));
        server.0.shutdown(Shutdown::Write).unwrap();
        SockRef::from(&server.0).detach_filter().unwrap();
        server.read_to_close().ends_with("ping").then_some((proxy, upstream, client))
    });
    assert!(upstream.listener.accept().is_err());
    client.expect("HTTP/1.1 502");
}

#[test]
fn a_stream_above_goaway_is_sent_again_with_its_whole_body() {
    let upstream = Upstream::bind();
    let (proxy, mut reader) =
        RunningProxy::start_with_tee(use_http2(build_gateway(&upstream.url())));
    let mut accepted_client = proxy.connect();
    accepted_client.send(POST);
    let mut old_server = Http2Peer::accept(&upstream);
    let accepted_id = old_server.read_request("ping");
    let mut refused_client = proxy.connect();
    refused_client.send(POST.strip_suffix("ng").unwrap());
    old_server.read_request("pi");
    old_server.send_goaway(accepted_id);

    let mut new_server = Http2Peer::accept(&upstream);
    let refused_id = new_server.read_request("pi");
    refused_client.send("ng");
    new_server.read_request("ng");
    new_server.send_frame(RST_STREAM, 0, refused_id, &REFUSED_STREAM.to_be_bytes());
    let stream_id = new_server.read_request("ping");
    new_server.send_response(stream_id);
    refused_client.expect("HTTP/1.1 204");
    assert_eq!(wait_for_capture(&mut reader).exchange.request.body, "ping");

    // The upstream may have processed the stream that GOAWAY accepted.
    drop(old_server);
    assert_contains(&accepted_client.read_to_close(), "HTTP/1.1 502");
    assert_eq!(reader.read_counters().inbound.copied, 2);
}

#[test]
fn only_a_safe_request_is_repeated_after_another_http2_failure() {
    let upstream = Upstream::bind();
    let proxy = RunningProxy::start(use_http2(build_gateway(&upstream.url())));
    let mut client = proxy.connect();
    client.send(POST);
    let mut server = Http2Peer::accept(&upstream);
    let stream_id = server.read_request("ping");
    server.send_frame(RST_STREAM, 0, stream_id, &INTERNAL_ERROR.to_be_bytes());
    assert_contains(&client.read_to_close(), "HTTP/1.1 502");

    let mut client = proxy.connect();
    client.send(GET);
    server.read_request("");
    drop(server);
    let mut server = Http2Peer::accept(&upstream);
    let stream_id = server.read_request("");
    server.send_response(stream_id);
    client.expect("HTTP/1.1 204");
}

#[test]
fn a_request_that_is_always_refused_fails_and_is_not_saved() {
    let upstream = Upstream::bind();
    let (proxy, mut reader) =
        RunningProxy::start_with_tee(use_http2(build_gateway(&upstream.url())));
    let mut client = proxy.connect();
    client.send(POST);
    let mut server = Http2Peer::accept(&upstream);
    for _ in 0..16 {
        let stream_id = server.read_request("ping");
        server.send_frame(RST_STREAM, 0, stream_id, &REFUSED_STREAM.to_be_bytes());
    }
    assert_contains(&client.read_to_close(), "HTTP/1.1 502");
    assert_eq!(reader.read_counters().inbound.dropped.get(DropReason::Aborted), 1);
    assert!(reader.read_next().is_none());
}

/// nginx answers without reading a body that it does not need, and then resets the stream.
#[test]
fn a_client_keeps_its_connection_when_the_upstream_stops_reading_after_its_response() {
    let upstream = Upstream::bind();
    let proxy = RunningProxy::start(use_http2(build_gateway(&upstream.url())));
    let mut client = proxy.connect();
    client.send("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1000002\r\n\r\npi");
    let mut server = Http2Peer::accept(&upstream);
    let stream_id = server.read_request("pi");
    server.send_response(stream_id);
    assert_eq!(client.read_head(), "HTTP/1.1 204 No Content\r\n\r\n");
    server.send_frame(RST_STREAM, 0, stream_id, &[0; 4]);
    client.send(&"a".repeat(1_000_000)).send(GET);
    while server.read_frame().0 != HEADERS {}
    server.send_response(stream_id + 2);
    client.expect("HTTP/1.1 204");
}

#[test]
fn a_repeated_request_has_only_the_call_context_of_its_last_execution() {
    let upstream = Upstream::bind();
    let (proxy, mut reader) = RunningProxy::start_with_tee(build_gateway(&upstream.url()));
    let read_context = |server: &mut Wire| {
        let head = server.read_head();
        let baggage = head.lines().find_map(|line| line.strip_prefix("baggage: ")).unwrap();
        CallContext::from_baggage(baggage.as_bytes()).unwrap()
    };
    let (mut client, mut server) = proxy.open(&upstream, GET);
    server.read_head();
    server.send(OK);
    client.expect(OK).send(GET);
    let first_context = read_context(&mut server);
    drop(server);
    let mut server = upstream.accept();
    let context = read_context(&mut server);
    server.send(OK);
    client.expect(OK);
    let [_, capture] = [(); 2].map(|()| wait_for_capture(&mut reader));
    assert!(capture.id == context.parent && capture.id != first_context.parent);
    let session = SessionHash::from_key(&capture.id.0);
    assert!(capture.origin == RawOrigin::Inbound { session, call_slot: context.slot });
    assert_eq!(reader.read_counters().inbound.copied, 2);
}

/// E2: the proxy cannot tell this server from one that has processed the request.
#[test]
#[should_panic(expected = "the request has failed")]
fn a_post_that_the_upstream_closes_unread_is_answered() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let (mut client, mut server) = proxy.open(&upstream, POST);
    server.expect(POST).send(OK);
    client.expect(OK).send(POST);
    server.0.peek(&mut [0]).unwrap();
    drop(server);
    client.0.set_nonblocking(true).unwrap();
    wait_until("a second attempt", || {
        assert!(client.0.peek(&mut [0]).is_err(), "the request has failed");
        upstream.listener.accept().ok()
    });
}
