use shadowtee_capture::{CallContext, CaptureId, Headers, Request, Slot};

use super::*;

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
    assert_eq!(WireRequest::new(&request, context).unwrap().bytes, expected.as_bytes());
    for authority in ["shop.test", "shop.test:8443", "[2001:db8::1]:80"] {
        let request = Request { authority: authority.into(), ..request.clone() };
        let expected = expected.replace("localhost", authority);
        assert_eq!(WireRequest::new(&request, context).unwrap().bytes, expected.as_bytes());
    }
    for invalid in [
        Request { target: "/a b".into(), ..request.clone() },
        Request { method: String::new(), ..request.clone() },
        Request { authority: "a\r\nb: c".into(), ..request.clone() },
        Request { headers: Headers::from_iter([("x", "y\r\nz: 1")]), ..request.clone() },
        Request { headers: Headers::from_iter([("x: y", "z")]), ..request.clone() },
    ] {
        assert_eq!(WireRequest::new(&invalid, context).unwrap_err(), InvalidRequest);
    }
}

#[tokio::test]
async fn a_connection_is_reused_only_while_it_is_open_and_fresh() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (pool, start) = (ConnectionPool::default(), Instant::now());
    let mut server_ends = Vec::new();
    for _ in 0..3 {
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        server_ends.push(listener.accept().await.unwrap().0);
        if server_ends.len() == 3 {
            server_ends.pop();
            stream.readable().await.unwrap();
        }
        pool.idle.borrow_mut().push((wrap_stream(stream), start));
    }
    assert!(pool.take_connection(start).is_some());
    assert_eq!(pool.idle.borrow().len(), 1, "the closed connection was discarded");
    assert!(pool.take_connection(start + MAX_IDLE_TIME * 2).is_none());
}
