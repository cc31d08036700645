//! Malformed and fragmented HTTP/1.1 (RFC 9112).

use shadowtee_testing::assert_contains;

use crate::harness::*;

#[test]
fn an_ambiguous_or_oversized_head_is_refused_before_the_upstream_sees_it() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let fields = [
        "Content-Length: 1\r\nTransfer-Encoding: chunked",
        "Content-Length: 1\r\nContent-Length: 2",
        "Content-Length: +1",
        "Content-Length: 1, 1",
        "Content-Length: ",
        "Content-Length: 99999999999999999999",
        "Content-Length : 1",
        "Transfer-Encoding: gzip, chunked",
        "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked",
        "Transfer-Encoding: identity",
        "Host: b",
        "X: folded\r\n line",
        "X: a\0b",
        "X: a\rb",
    ];
    let heads =
        fields.iter().map(|field| (format!("POST / HTTP/1.1\r\nHost: a\r\n{field}"), 400)).chain([
            ("GET / HTTP/1.1".into(), 400),
            ("GET / HTTP/1.1\r\nHost: a/b".into(), 400),
            ("GET / HTTP/3.0\r\nHost: a".into(), 400),
            ("GET orders HTTP/1.1\r\nHost: a".into(), 400),
            ("POST / HTTP/1.0\r\nTransfer-Encoding: chunked".into(), 400),
            ("CONNECT a.test:443 HTTP/1.1".into(), 405),
            (format!("GET /{} HTTP/1.1\r\nHost: a", "x".repeat(70_000)), 431),
            (format!("GET / HTTP/1.1{}", "\r\nX: y".repeat(257)), 431),
        ]);
    for (head, status) in heads {
        let response = proxy.connect().send(&format!("{head}\r\n\r\n")).read_to_close();
        assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{head:.99}: {response}");
    }
    assert!(upstream.listener.accept().is_err());
}

#[test]
fn an_invalid_chunk_never_completes_the_request() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let head = "POST / HTTP/1.1\r\nHost: a\r\ntransfer-encoding: chunked\r\n\r\n";
    for chunk in [
        "\r\n",
        "x\r\n",
        "-1\r\n",
        "1\nx\r\n",
        "1;a\nb\r\nx\r\n",
        "1\r\nxy\r\n",
        "11111111111111111\r\n",
    ] {
        let (mut client, mut server) = proxy.open(&upstream, head);
        server.expect(head);
        assert_contains(&client.send(&format!("{chunk}0\r\n\r\n")).read_to_close(), "HTTP/1.1 400");
        assert!(!server.read_to_close().contains("0\r\n"), "{chunk:?}");
    }
}

#[test]
fn an_invalid_response_is_a_bad_gateway() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let heads = [
        "garbage",
        "HTTP/1.1 101 Switching",
        "HTTP/1.1 200 OK\r\nContent-Length: 1\r\nContent-Length: 2",
    ];
    for head in heads {
        let (mut client, mut server) = proxy.open(&upstream, GET);
        server.expect(GET).send(&format!("{head}\r\n\r\n"));
        assert_contains(&client.read_to_close(), "HTTP/1.1 502");
    }
}

#[test]
fn surplus_bytes_from_an_upstream_never_answer_another_request() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let (mut client, mut server) = proxy.open(&upstream, GET);
    server.expect(GET).send(&[OK, "HTTP/1.1 204 No Content\r\n\r\n"].concat());
    client.expect(OK).send(GET);
    upstream.accept().expect(GET).send(OK);
    client.expect(OK);
}

#[test]
fn a_message_may_arrive_one_byte_at_a_time_and_have_a_large_head() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let request = "PUT / HTTP/1.1\r\nHost: a\r\ntransfer-encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nT: 1\r\n\r\n";
    let mut client = proxy.connect();
    for index in 0..request.len() {
        client.send(&request[index..=index]);
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    let mut server = upstream.accept();
    server.expect(request).send(OK);
    let request = format!("GET / HTTP/1.1\r\nHost: a\r\nCookie: {}\r\n\r\n", "x".repeat(60_000));
    client.expect(OK).send(&request);
    server.expect(&request);
}
