//! HTTP/2 on either side.

use std::io::Read;
use std::net::SocketAddr;

use bytes::Bytes;
use h2::client::SendRequest;
use http::{HeaderMap, Request, Response};
use shadowtee_testing::assert_contains;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::block_in_place;

use crate::harness::*;
use crate::recorder::{start_tls, start_tls_provider, write_certificates};
use crate::support::wire::Upstream;

async fn connect_client(address: SocketAddr) -> SendRequest<Bytes> {
    let stream = TcpStream::connect(address).await.unwrap();
    let (sender, connection) = h2::client::handshake(stream).await.unwrap();
    tokio::spawn(connection);
    sender
}

async fn read_body(body: &mut h2::RecvStream) -> Vec<u8> {
    let mut content = Vec::new();
    while let Some(data) = body.data().await.transpose().unwrap() {
        body.flow_control().release_capacity(data.len()).unwrap();
        content.extend(data);
    }
    content
}

fn build_trailers() -> HeaderMap {
    HeaderMap::from_iter([("grpc-status".parse().unwrap(), 0.into())])
}

/// Serves one connection. Each response is the request's body, followed by trailers.
async fn serve_echo(listener: TcpListener) {
    let mut connection = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
    while let Some(Ok((mut request, mut responder))) = connection.accept().await {
        tokio::spawn(async move {
            let mut stream = responder.send_response(Response::new(()), false).unwrap();
            stream.send_data(Bytes::from(read_body(request.body_mut()).await), false).unwrap();
            stream.send_trailers(build_trailers()).unwrap();
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_grpc_streams_keep_their_bodies_and_trailers() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(serve_echo(listener));
    let (proxy, mut reader) = RunningProxy::start_with_tee(build_gateway(&url));
    let client = connect_client(proxy.address).await;
    let call = async move |byte: u8| {
        let body = Bytes::from(vec![byte; usize::from(byte) * 100_000]);
        let request =
            Request::post("http://shop.test/Orders/Get").header("content-type", "application/grpc");
        let mut client = client.ready().await.unwrap();
        let (response, mut stream) = client.send_request(request.body(()).unwrap(), false).unwrap();
        stream.send_data(body.clone(), true).unwrap();
        let mut response = response.await.unwrap();
        assert!(read_body(response.body_mut()).await == body);
        assert_eq!(response.body_mut().trailers().await.unwrap(), Some(build_trailers()));
    };
    call.clone()(0).await;
    let calls: Vec<_> = (1..10).map(|byte| tokio::spawn(call.clone()(byte))).collect();
    for call in calls {
        call.await.unwrap();
    }
    for _ in 0..10 {
        let exchange = reader.read_next().unwrap().exchange;
        let response = exchange.outcome.response().unwrap();
        assert!(
            exchange.request.authority == "shop.test" && response.body == exchange.request.body
        );
        assert_eq!(response.trailers.get("grpc-status"), Some(&b"0"[..]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_http2_client_reaches_an_http1_upstream_and_sees_its_aborts() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let mut client = connect_client(proxy.address).await;
    let build_request = || {
        Request::post("http://a/?q")
            .header("cookie", "a=1")
            .header("cookie", "b=2")
            .body(())
            .unwrap()
    };
    let expected = "POST /?q HTTP/1.1\r\nHost: a\r\ncookie: a=1; b=2\r\ncontent-length: 0\r\n\r\n";
    let (mut response, _stream) = client.send_request(build_request(), true).unwrap();
    let mut server = block_in_place(|| upstream.accept());
    server.expect(expected).send("HTTP/1.1 103 Early Hints\r\n\r\n").send(&OK[..OK.len() - 1]);
    let interim = std::future::poll_fn(|context| response.poll_informational(context)).await;
    assert_eq!(interim.unwrap().unwrap().status(), 103);
    let mut body = response.await.unwrap().into_body();
    assert_eq!(body.data().await.unwrap().unwrap(), "pon");
    drop(server);
    assert!(body.data().await.unwrap().is_err());

    let (_response, mut stream) = client.send_request(build_request(), true).unwrap();
    let mut server = block_in_place(|| upstream.accept());
    server.expect(expected);
    stream.send_reset(h2::Reason::CANCEL);
    assert_eq!(block_in_place(|| server.read_to_close()), "");
}

#[test]
fn http2_over_tls_between_two_proxies_is_transparent_and_drains() {
    let (directory, upstream) = (tempfile::tempdir().unwrap(), Upstream::bind());
    let [authority, files] = write_certificates(directory.path(), "inner");
    let mut options = build_gateway(&upstream.url());
    options.config.tls = Some(files);
    let inner = RunningProxy::start(options);
    let mut options = build_gateway(&format!("https://{}", inner.address));
    (options.config.upstream_http2, options.config.upstream_ca_file) =
        (true, Some(authority.certificate_file));
    let outer = RunningProxy::start(options);
    let [request, response] =
        [POST, OK].map(|text| text.replace("Content-Length", "content-length"));
    let (mut client, mut server) = outer.open(&upstream, &request);
    server.expect(&request).send(&response);
    let head_request = "HEAD / HTTP/1.1\r\nHost: a\r\n\r\n";
    client.expect(&response).send(head_request);
    server.expect(head_request).send(&response.replace("pong", ""));
    assert_contains(&client.read_head(), "content-length: 4");

    client.send(&request);
    let mut server = upstream.accept();
    server.expect(&request);
    drop(inner.shutdown);
    server.send(&response);
    client.expect(&response);
    inner.thread.join().unwrap();
}

#[test]
fn alpn_selects_the_http_version() {
    const SETTINGS_FRAME_TYPE: u8 = 4;
    let (directory, upstream) = (tempfile::tempdir().unwrap(), Upstream::bind());
    let [authority, files] = write_certificates(directory.path(), "gateway");
    let proxy = start_tls_provider(&upstream, files);
    let invalid_request = "INVALID CONNECTION PREFACE\r\n\r\n";
    for protocol in ["http/1.1", "http/1.0"] {
        let mut client = start_tls(proxy.connect(), &proxy, &authority, &[protocol]);
        client.send(invalid_request).expect("HTTP/1.1 400");
    }

    let mut client = start_tls(proxy.connect(), &proxy, &authority, &["h2"]);
    let mut frame_header = [0; 9];
    client.send(invalid_request).0.read_exact(&mut frame_header).unwrap();
    assert_eq!(frame_header[3], SETTINGS_FRAME_TYPE, "{frame_header:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn trailers_follow_a_response_with_a_content_length_of_zero() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (proxy, mut reader) = RunningProxy::start_with_tee(build_gateway(&url));
    let request =
        Request::post("http://shop.test/Orders/Get").header("content-type", "application/grpc");
    let mut client = connect_client(proxy.address).await;
    let (response, _stream) = client.send_request(request.body(()).unwrap(), true).unwrap();
    let mut connection = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
    let (_request, mut responder) = connection.accept().await.unwrap().unwrap();
    tokio::spawn(async move { connection.accept().await.is_none() });
    let head = Response::builder().header("content-length", 0).body(()).unwrap();
    let mut stream = responder.send_response(head, false).unwrap();
    let mut body = response.await.unwrap().into_body();
    stream.send_trailers(build_trailers()).unwrap();
    assert_eq!(body.trailers().await.unwrap(), Some(build_trailers()));
    let outcome = reader.read_next().unwrap().exchange.outcome;
    assert_eq!(outcome.response().unwrap().trailers.get("grpc-status"), Some(&b"0"[..]));
}

#[tokio::test(flavor = "multi_thread")]
async fn te_is_a_connection_option_over_http1() {
    let (proxy, upstream) = RunningProxy::start_gateway();
    let request = Request::get("http://a/").header("te", "trailers").body(()).unwrap();
    let _exchange = connect_client(proxy.address).await.send_request(request, true).unwrap();
    block_in_place(|| upstream.accept())
        .expect("GET / HTTP/1.1\r\nHost: a\r\nconnection: te\r\nte: trailers\r\n\r\n");
}

/// A gRPC call through a gateway, whose upstream has received the first message.
struct OpenCall {
    reader: shadowtee_tee::TeeReader,
    response: h2::client::ResponseFuture,
    upload: h2::SendStream<Bytes>,
    responder: h2::server::SendResponse<Bytes>,
    _proxy: RunningProxy,
}

async fn open_grpc_call() -> OpenCall {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (proxy, reader) = RunningProxy::start_with_tee(build_gateway(&url));
    let request =
        Request::post("http://shop.test/Orders/Sync").header("content-type", "application/grpc");
    let mut client = connect_client(proxy.address).await;
    let (response, mut upload) = client.send_request(request.body(()).unwrap(), false).unwrap();
    upload.send_data(Bytes::from_static(&[0; 5]), false).unwrap();
    let mut connection = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
    let (mut request, responder) = connection.accept().await.unwrap().unwrap();
    tokio::spawn(async move { connection.accept().await.is_none() });
    request.body_mut().data().await.unwrap().unwrap();
    OpenCall { reader, response, upload, responder, _proxy: proxy }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_the_server_ends_first_is_copied() {
    let mut call = open_grpc_call().await;
    let mut stream = call.responder.send_response(Response::new(()), false).unwrap();
    stream.send_trailers(build_trailers()).unwrap();
    let mut body = call.response.await.unwrap().into_body();
    assert_eq!(body.trailers().await.unwrap(), Some(build_trailers()));
    call.upload.send_reset(h2::Reason::CANCEL);
    let capture = block_in_place(|| {
        shadowtee_testing::wait_until("the end of the copy", || {
            assert_eq!(call.reader.read_counters().inbound.dropped, Default::default());
            call.reader.read_next()
        })
    });
    assert_eq!(capture.exchange.request.body, [0; 5][..]);
    assert!(capture.exchange.outcome.response().is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_grpc_client_gets_the_reason_of_its_upstreams_reset() {
    let mut call = open_grpc_call().await;
    call.responder.send_reset(h2::Reason::CANCEL);
    assert_eq!(call.response.await.unwrap_err().reason(), Some(h2::Reason::CANCEL));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_raw_query_is_escaped_for_an_http2_upstream() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let proxy = RunningProxy::start(crate::frames::use_http2(build_gateway(&url)));
    let mut client = proxy.connect();
    client.send("GET /?q=price>100 HTTP/1.1\r\nHost: a\r\n\r\n");
    let mut connection = h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();
    assert_eq!(connection.accept().await.unwrap().unwrap().0.uri().query(), Some("q=price%3E100"));
}

async fn send_connect_stream(
    proxy: &RunningProxy,
) -> (h2::client::SendRequest<Bytes>, h2::client::ResponseFuture) {
    let request = Request::post("http://shop.test/Chat/Echo")
        .header("content-type", "application/connect+proto");
    let mut client = connect_client(proxy.address).await;
    let (response, mut stream) = client.send_request(request.body(()).unwrap(), false).unwrap();
    stream.send_data("ping".into(), true).unwrap();
    (client, response)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_connect_stream_goes_upstream_over_http2_only_if_the_upstream_has_it() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(serve_echo(listener));
    let proxy = RunningProxy::start(build_gateway(&url));
    let mut response = send_connect_stream(&proxy).await.1.await.unwrap();
    assert_eq!(read_body(response.body_mut()).await, b"ping");

    let (proxy, upstream) = RunningProxy::start_gateway();
    for is_first in [true, false] {
        let (_client, response) = send_connect_stream(&proxy).await;
        block_in_place(|| {
            if is_first {
                upstream.accept().expect("PRI * HTTP/2.0").send("HTTP/1.1 400 Bad Request\r\n\r\n");
            }
            let mut server = upstream.accept();
            assert_contains(&server.read_until("0\r\n\r\n"), "POST /Chat/Echo HTTP/1.1");
            server.send("HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n");
        });
        assert_eq!(response.await.unwrap().status(), 204);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unanswered_probe_is_no_refusal_of_http2() {
    let upstream = Upstream::bind();
    let mut options = build_gateway(&format!("http://{}", upstream.address));
    options.config.connect_timeout = std::time::Duration::from_secs(2);
    let proxy = RunningProxy::start(options);
    for _ in 0..2 {
        let (_client, response) = send_connect_stream(&proxy).await;
        block_in_place(|| {
            let mut probe = upstream.accept();
            probe.expect("PRI * HTTP/2.0");
            let mut server = upstream.accept();
            server.read_until("0\r\n\r\n");
            server.send("HTTP/1.1 204 No Content\r\nconnection: close\r\n\r\n");
        });
        assert_eq!(response.await.unwrap().status(), 204);
    }
}
