//! What passes through a gateway over HTTP/1.1, byte for byte.

use std::io::Read;
use std::net::Shutdown;
use std::time::Duration;

use shadowtee_capture::{CallContext, DropReason, Failure, IneligibleReason, Outcome};
use shadowtee_proxy::Mode;
use shadowtee_testing::{assert_contains, wait_until};

use crate::harness::*;
use crate::support::wire::{Upstream, Wire};

#[test]
fn messages_pass_unchanged_on_reused_connections() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let (mut client, mut server) = proxy.open(&upstream, GET);
    server.expect(GET).send(OK);
    client.expect(OK);
    let exchanges = [
        (
            "PURGE //a/../%2f%zz;x?q={\"é\"}|&&#f HTTP/1.1\r\nHost: Shop.test:81\r\nX-A: 1\r\nx-b: \r\nX-a: 2\r\n\r\n",
            "HTTP/1.1 299 Quite Fine\r\nSet-Cookie: a\r\nX: y\r\nSet-Cookie: b\r\nContent-Length: 0\r\n\r\n",
        ),
        (GET, "HTTP/1.1 304 Not Modified\r\nContent-Length: 99\r\n\r\n"),
        ("OPTIONS * HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 204 No Content\r\n\r\n"),
        (POST, &format!("HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n{OK}")),
    ];
    for (request, response) in exchanges {
        client.send(request);
        server.expect(request).send(response);
        client.expect(response);
    }
    client.send(&[POST, GET].concat());
    server.expect(POST).send(OK).expect(GET).send(OK);
    client.expect(OK).expect(OK);

    // The server may still send the body, so its connection gets no further request.
    let (request, response) =
        ("HEAD / HTTP/1.1\r\nHost: a\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 99\r\n\r\n");
    client.send(request);
    server.expect(request).send(response);
    client.expect(response).send(POST);
    assert_eq!(server.read_to_close(), "");
    upstream.accept().expect(POST).send(OK);
    client.expect(OK);
}

#[test]
fn a_folded_response_field_is_unfolded() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let (mut client, mut server) = proxy.open(&upstream, GET);
    server.expect(GET).send("HTTP/1.1 204 No Content\r\nX-A: one;\r\n two\r\n\r\n");
    client.expect("HTTP/1.1 204 No Content\r\nX-A: one;   two\r\n\r\n");
}

#[test]
fn bodies_stream_in_both_directions_at_once_with_trailers() {
    let upstream = Upstream::bind();
    let (proxy, mut reader) = RunningProxy::start_with_tee(build_gateway(&upstream.url()));
    let request_head = "POST /a HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nbaggage: shadowtee=forged,k=v\r\n\
                        transfer-encoding: chunked\r\n\r\n";
    let (mut client, mut server) = proxy.open(&upstream, request_head);
    let head = server.read_head();
    let baggage = head.lines().find_map(|line| line.strip_prefix("baggage: ")).unwrap();
    server.send("HTTP/1.1 100 Continue\r\n\r\n");
    client.expect("HTTP/1.1 100 Continue\r\n\r\n").send("3;extension=1\r\none\r\n");
    let response_start = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n3\r\nuno\r\n";
    server.expect("3\r\none\r\n").send(response_start);
    let request_end = "3\r\ntwo\r\n0\r\nChecksum: 1\r\n\r\n";
    let response_end = "3\r\ndos\r\n0\r\nChecksum: 2\r\n\r\n";
    client.expect(response_start).send(request_end);
    server.expect(request_end).send(response_end);
    client.expect(response_end);

    let capture = reader.read_next().expect("published before the client saw the end");
    let context = CallContext::from_baggage(baggage.as_bytes()).unwrap();
    assert_eq!((context.parent, baggage), (capture.id, &*format!("{context},k=v")));
    let response = capture.exchange.outcome.response().unwrap();
    assert_eq!([&capture.exchange.request.body, &response.body], ["onetwo", "unodos"]);
    assert_eq!(response.trailers.get("checksum"), Some(&b"2"[..]));
}

#[test]
fn connection_fields_and_a_clients_context_are_removed() {
    let upstream = Upstream::bind();
    let mode =
        Mode::Gateway { upstream: upstream.url().parse().unwrap(), add_forwarded_headers: true };
    let proxy = RunningProxy::start(build_options(mode));
    let request = "POST http://b?q HTTP/1.1\r\nHost: a\r\nConnection: Upgrade, X-Hop, Content-Length\r\nX-Hop: 1\r\n\
                   Upgrade: h2c\r\nKeep-Alive: 5\r\nBaggage: shadowtee=sampling\r\nX-Forwarded-For: 192.0.2.1\r\n\
                   Content-Length: 1\r\n\r\nx";
    proxy.open(&upstream, request).1.expect(
        "POST /?q HTTP/1.1\r\nHost: b\r\nContent-Length: 1\r\nx-forwarded-for: 192.0.2.1, 127.0.0.1\r\n\
         x-forwarded-proto: http\r\n\r\nx",
    );
}

#[test]
fn a_request_is_saved_as_the_service_received_it() {
    let upstream = Upstream::bind();
    let base_url = format!("{}/api", upstream.url()).parse().unwrap();
    let mode = Mode::Gateway { upstream: base_url, add_forwarded_headers: true };
    let (proxy, mut reader) = RunningProxy::start_with_tee(build_options(mode));
    let (mut client, mut server) = proxy.open(&upstream, GET);
    server.read_head();
    server.send(OK);
    client.expect(OK);
    let request = reader.read_next().unwrap().exchange.request;
    assert_eq!(request.target, "/api/");
    assert_eq!(
        Vec::from_iter(request.headers.iter()),
        [("x-forwarded-for", &b"127.0.0.1"[..]), ("x-forwarded-proto", b"http")]
    );
}

#[test]
fn bodies_are_reframed_for_http10_peers() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let (mut client, mut server) = proxy.open(&upstream, GET);
    server.expect(GET).send("HTTP/1.0 200 OK\r\n\r\nbody");
    drop(server);
    client.expect("HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n");

    let (mut client, mut server) = proxy.open(&upstream, "GET / HTTP/1.0\r\n\r\n");
    server.expect(&format!("GET / HTTP/1.1\r\nHost: {}\r\n\r\n", upstream.address));
    server.send("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n");
    assert_eq!(client.read_to_close(), "HTTP/1.1 200 OK\r\nconnection: close\r\n\r\nx");
}

#[test]
fn an_upgrade_is_tunneled_and_counted() {
    let upstream = Upstream::bind();
    let (proxy, reader) = RunningProxy::start_with_tee(build_gateway(&upstream.url()));
    let upgrade = "connection: upgrade\r\nupgrade: websocket\r\n\r\n";
    let (mut client, mut server) =
        proxy.open(&upstream, &format!("GET / HTTP/1.1\r\nHost: a\r\n{upgrade}"));
    let response = format!("HTTP/1.1 101 Switching Protocols\r\n{upgrade}greeting");
    server.read_until(upgrade);
    server.send(&response);
    client.expect(&response).send("last").0.shutdown(Shutdown::Write).unwrap();
    assert_eq!(server.read_to_close(), "last");
    server.send("farewell");
    drop(server);
    assert_eq!(client.read_to_close(), "farewell");
    let counters = reader.read_counters().inbound;
    assert_eq!((counters.copied, counters.ineligible[&IneligibleReason::Upgrade]), (0, 1));
}

#[test]
fn an_upgrade_request_gets_a_call_context_only_if_it_offers_an_http_transport() {
    let upstream = Upstream::bind();
    let (proxy, mut reader) = RunningProxy::start_with_tee(build_gateway(&upstream.url()));
    let offers = [("tcp", false), ("TLS/1.2, SPDY/3.1", false), ("TLS/1.2, HTTP/1.1", true)];
    for (protocols, is_eligible) in offers {
        let request = format!(
            "GET / HTTP/1.1\r\nHost: a\r\nConnection: Upgrade\r\nUpgrade: {protocols}\r\n\r\n"
        );
        let (mut client, mut server) = proxy.open(&upstream, &request);
        let head = server.read_head();
        assert_contains(&head, "shadowtee=");
        assert_eq!(head.contains("shadowtee=upgrade"), !is_eligible, "{head}");
        server.send(&OK.replace("\r\n\r\n", "\r\nconnection: close\r\n\r\n"));
        client.expect(OK);
    }
    assert_eq!(reader.read_next().unwrap().exchange.request.headers.get("upgrade"), None);
    let counters = reader.read_counters().inbound;
    assert_eq!((counters.copied, counters.ineligible[&IneligibleReason::Upgrade]), (1, 2));
}

#[test]
fn an_abort_by_either_side_reaches_the_other() {
    let upstream = Upstream::bind();
    let (proxy, mut reader) = RunningProxy::start_with_tee(build_gateway(&upstream.url()));
    for request in [POST, &POST[..POST.len() - 1]] {
        let (client, mut server) = proxy.open(&upstream, request);
        server.read_until("pin");
        drop(client);
        assert!(server.read_to_close().len() <= 1);
    }
    let (mut client, mut server) = proxy.open(&upstream, GET);
    server.read_head();
    server.send(crate::support::wire::PARTIAL_RESPONSE);
    client.read_until("start");
    drop(client);
    server.read_to_close();
    drop(server);
    wait_until("three aborts", || {
        (reader.read_counters().inbound.dropped.get(DropReason::Aborted) == 3).then_some(())
    });

    let (mut client, mut server) = proxy.open(&upstream, GET);
    let truncated = "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\nx\r\n";
    server.read_head();
    server.send(truncated);
    drop(server);
    assert_eq!(client.read_to_close(), truncated);
    assert_eq!(reader.read_next().unwrap().exchange.outcome, Outcome::Failure(Failure::Reset));
}

#[test]
fn a_client_that_half_closes_gets_its_response() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let (mut client, mut server) = proxy.open(&upstream, POST);
    client.0.shutdown(Shutdown::Write).unwrap();
    assert_eq!(server.read_to_close(), POST);
    server.send(OK);
    assert_eq!(client.read_to_close(), OK);
}

#[test]
fn an_early_response_reaches_a_client_that_is_still_sending() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let (start, end) = POST.split_at(POST.len() - 2);
    let (mut client, mut server) = proxy.open(&upstream, start);
    server.expect(start).send(OK);
    client.expect(OK).send(end).send(start);
    let refusal = "HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\nconnection: close\r\n\r\n";
    server.expect(end).expect(start).send(refusal);
    assert_eq!(client.read_to_close(), refusal);
}

#[test]
fn only_a_safe_request_is_repeated_when_a_pooled_connection_closes() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let (mut client, mut server) = proxy.open(&upstream, GET);
    for _ in 0..2 {
        server.expect(GET).send(OK);
        client.expect(OK).send(GET);
    }
    server.expect(GET);
    drop(server);
    let mut server = upstream.accept();
    server.expect(GET).send(OK);
    client.expect(OK).send(POST);
    server.expect(POST);
    drop(server);
    assert_contains(&client.read_to_close(), "HTTP/1.1 502");
    assert!(upstream.listener.accept().is_err());
}

#[test]
fn a_silent_or_absent_upstream_gets_a_gateway_error() {
    let upstream = Upstream::bind();
    let mut options = build_gateway(&upstream.url());
    options.config.stream_timeout = Duration::from_millis(100);
    let (proxy, mut reader) = RunningProxy::start_with_tee(options);
    assert_contains(&proxy.connect().send(GET).read_to_close(), "HTTP/1.1 504");
    assert_eq!(reader.read_next().unwrap().exchange.outcome, Outcome::Failure(Failure::Timeout));
    let proxy = RunningProxy::start(build_gateway(&format!(
        "http://{}",
        shadowtee_testing::allocate_address()
    )));
    assert_contains(&proxy.connect().send(GET).read_to_close(), "HTTP/1.1 502");
}

/// The bodies exceed the sockets' buffers and are read in small pieces, so most writes are partial.
#[test]
fn large_bodies_pass_unchanged_to_a_slow_reader() {
    let body: String = (0..1_000_000).map(|number| format!("{number},")).collect();
    let upstream = Upstream::bind();
    let (proxy, mut reader) = RunningProxy::start_with_tee(build_gateway(&upstream.url()));
    let head = format!("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: {}\r\n\r\n", body.len());
    let (mut client, mut server) = proxy.open(&upstream, &head);
    let read_exactly = |wire: &mut Wire, length: usize| {
        let mut bytes = vec![0; length];
        bytes.chunks_mut(500).for_each(|piece| wire.0.read_exact(piece).unwrap());
        String::from_utf8(bytes).unwrap()
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            server.read_head();
            assert!(read_exactly(&mut server, body.len()) == body);
            server.send("HTTP/1.1 200 OK\r\n\r\n").send(&body);
            server.0.shutdown(Shutdown::Write).unwrap();
        });
        client.send(&body).read_head();
        let mut received = String::new();
        while let length @ 1.. =
            usize::from_str_radix(client.read_until("\r\n").trim(), 16).unwrap()
        {
            received += &read_exactly(&mut client, length);
            client.expect("\r\n");
        }
        assert!(received == body);
    });
    let exchange = reader.read_next().unwrap().exchange;
    assert!(exchange.request.body == body && exchange.outcome.response().unwrap().body == body);
}
