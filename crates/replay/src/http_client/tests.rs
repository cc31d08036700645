use shadowtee_capture::{CallContext, CaptureId, Headers, Request, Slot};
use tokio::io::AsyncReadExt;

use super::*;

/// Reads `wire` split at every offset, and returns `STATUS BODY TRAILERS REUSABLE`.
async fn describe_response(wire: &str, is_head_request: bool) -> Option<String> {
    let mut descriptions = Vec::new();
    for offset in 0..wire.len() {
        let (first, second) = wire.as_bytes().split_at(offset);
        let result = ResponseReader::new(first.chain(second)).read_response(is_head_request).await;
        descriptions.push(result.map(|(response, is_reusable)| {
            let body = String::from_utf8_lossy(&response.body);
            format!("{} {body} {:?} {is_reusable}", response.status, response.trailers)
        }));
    }
    descriptions.dedup();
    assert_eq!(descriptions.len(), 1, "{wire:?} depends on the split: {descriptions:?}");
    descriptions.remove(0)
}

#[tokio::test]
async fn reads_every_framing() {
    for (wire, expected) in [
        ("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok", "200 ok {} true"),
        ("HTTP/1.1 200 OK\r\nconnection: Close\r\ncontent-length: 2\r\n\r\nok", "200 ok {} false"),
        ("HTTP/1.0 200 OK\r\ncontent-length: 2\r\n\r\nok", "200 ok {} false"),
        ("HTTP/1.1 200 OK\r\n\r\nuntil close", "200 until close {} false"),
        ("HTTP/1.1 103 Hints\r\nlink: </a>\r\n\r\nHTTP/1.1 204 None\r\n\r\n", "204  {} true"),
        ("HTTP/1.1 304 Same\r\ncontent-length: 9\r\n\r\n", "304  {} true"),
        (
            "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\ncontent-length: 1\r\n\r\n\
             2;x=y\r\nab\r\nA\r\n0123456789\r\n0\r\nChecksum: 7\r\n\r\n",
            r#"200 ab0123456789 {"checksum": "7"} true"#,
        ),
    ] {
        assert_eq!(describe_response(wire, false).await.as_deref(), Some(expected));
    }
    let head = "HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\n";
    assert_eq!(describe_response(head, true).await.as_deref(), Some("200  {} true"));
}

#[tokio::test]
async fn rejects_truncated_malformed_and_oversized_responses() {
    for wire in [
        "HTTP/1.1 200 OK\r\ncontent-",
        "HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\nok",
        "HTTP/1.1 200 OK\r\ncontent-length: 2\r\ncontent-length: 1\r\n\r\nok",
        "HTTP/1.1 200 OK\r\ncontent-length: 99999999999\r\n\r\nok",
        "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n2\r\nok\r\n",
        "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\nok\r\n0\r\n\r\n",
        "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\nffffffffffffffff\r\nok",
        "SSH-2.0\r\n\r\n",
    ] {
        assert_eq!(describe_response(wire, false).await, None, "{wire:?}");
    }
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
    assert_eq!(WireRequest::new(&request, context).unwrap().bytes, expected.as_bytes());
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
