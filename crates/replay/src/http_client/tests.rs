use std::io::Write;

use shadowtee_capture::{CallContext, CaptureId, Headers, Request, Slot};

use super::request::InvalidRequest;
use super::*;

fn serialize_request(request: &Request, context: CallContext) -> Vec<u8> {
    match WireRequest::new(request, None, context).unwrap().message {
        Message::Http1 { bytes, .. } => bytes,
        message => panic!("{message:?} is not HTTP/1.1"),
    }
}

fn build_wire_request() -> WireRequest {
    let message = Message::Http1 { bytes: b"POST / HTTP/1.1\r\n\r\n".into(), is_head: false };
    WireRequest { message, call: None, accepted_codings: Default::default(), turns: Vec::new() }
}

#[test]
fn sets_the_framing_and_the_baggage_and_rejects_injection() {
    let context = CallContext { parent: CaptureId([0; 16]), slot: Slot::default() };
    let headers = [("content-length", "99"), ("baggage", "shadowtee=old,a=1"), ("x", "y")];
    let request = Request {
        method: "POST".into(),
        target: "/carts?a=1".into(),
        headers: Headers::from_iter(headers),
        body: "{}".into(),
        ..Request::default()
    };
    let expected = format!(
        "POST /carts?a=1 HTTP/1.1\r\nhost: localhost\r\nx: y\r\ncontent-length: 2\r\n\
         baggage: {context},a=1\r\n\r\n{{}}"
    );
    assert_eq!(serialize_request(&request, context), expected.as_bytes());
    for authority in ["shop.test", "shop.test:8443", "[2001:db8::1]:80"] {
        let request = Request { authority: authority.into(), ..request.clone() };
        let expected = expected.replace("localhost", authority);
        assert_eq!(serialize_request(&request, context), expected.as_bytes());
    }
    let full_baggage = vec!["a=1"; 64].join(",");
    let headers = Headers::from_iter([("baggage", full_baggage.as_str())]);
    let bytes = serialize_request(&Request { headers, ..request.clone() }, context);
    assert!(bytes.ends_with(format!("\r\nbaggage: {full_baggage}\r\n\r\n{{}}").as_bytes()));
    for invalid in [
        Request { target: "/a b".into(), ..request.clone() },
        Request { method: String::new(), ..request.clone() },
        Request { authority: "a\r\nb: c".into(), ..request.clone() },
        Request { headers: Headers::from_iter([("x", "y\r\nz: 1")]), ..request.clone() },
        Request { headers: Headers::from_iter([("x: y", "z")]), ..request.clone() },
    ] {
        assert_eq!(WireRequest::new(&invalid, None, context).unwrap_err(), InvalidRequest);
    }
}

/// Completes one exchange on a new connection, and returns the server's end of it.
async fn complete_exchange(pool: &ConnectionPool) -> std::net::TcpStream {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let mut server = listener.accept().unwrap().0;
    server.write_all(b"HTTP/1.1 204 No Content\r\n\r\n").unwrap();
    assert!(
        pool.send_request(Connection::New(stream), &build_wire_request(), None)
            .await
            .response()
            .is_some()
    );
    server
}

#[tokio::test]
async fn a_connection_is_reused_only_while_it_is_open_and_fresh() {
    let pool = ConnectionPool::default();
    let _probe = complete_exchange(&pool).await;
    pool.take_connection(&build_wire_request(), Instant::now() + PROBE_DURATION);
    let start = Instant::now();
    let _server_ends = [complete_exchange(&pool).await, complete_exchange(&pool).await];
    assert!(pool.take_connection(&build_wire_request(), start).is_some());
    assert!(pool.take_connection(&build_wire_request(), Instant::now() + MAX_IDLE_TIME).is_none());

    drop(complete_exchange(&pool).await);
    shadowtee_testing::wait_until_ok(async || {
        let mut idle = pool.idle.borrow_mut();
        idle.evict_connections(start);
        idle.is_empty().then_some(()).ok_or("the closed connection is in the pool".into())
    })
    .await;
}

#[tokio::test]
async fn a_connection_that_the_server_may_be_closing_is_not_reused() {
    let (pool, start) = (ConnectionPool::default(), Instant::now());
    let _server = complete_exchange(&pool).await;
    assert!(pool.take_connection(&build_wire_request(), start).is_none());
}
