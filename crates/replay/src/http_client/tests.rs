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
