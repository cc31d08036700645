//! The tower layer around a real server and a real client.

mod support;

use std::convert::Infallible;
use std::future::pending;

use axum::Router;
use axum::body::Body;
use axum::routing::any;
use bytes::Bytes;
use http::{HeaderMap, Method, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use shadowtee_capture::{CallContext, DropReason, Failure, Outcome, RawOrigin, SANDBOX_VARIABLE};
use shadowtee_tee::tower::TeeLayer;
use support::*;
use tower::{Layer, Service, ServiceExt, service_fn};

async fn serve(router: Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/orders?full=1", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn ties_a_call_to_its_request_and_hides_the_context_from_the_provider() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), 16 << 20);
    let echo =
        async |headers: HeaderMap, body: Bytes| ([("x-seen", headers["baggage"].clone())], body);
    let provider_url = serve(Router::new().fallback(any(echo))).await;
    let client = Client::builder(TokioExecutor::new()).build_http::<Body>();
    let teed_client =
        TeeLayer::outbound(tee.clone()).layer(Client::builder(TokioExecutor::new()).build_http());
    let forward = async move |mut request: Request<Body>| {
        *request.uri_mut() = provider_url.parse().unwrap();
        teed_client.oneshot(request).await.unwrap()
    };
    let url = serve(Router::new().fallback(any(forward)).layer(TeeLayer::inbound(tee))).await;

    for (method, length) in [(Method::POST, 1_000_000), (Method::GET, 0), (Method::HEAD, 0)] {
        let body = Bytes::from(vec![b'x'; length]);
        let request = Request::builder()
            .method(&method)
            .uri(&url)
            .header("baggage", "shadowtee=sampling,a=1");
        let response = client.request(request.body(body.clone().into()).unwrap()).await.unwrap();
        assert_eq!(response.headers()["x-seen"], "a=1");
        assert!(response.collect().await.unwrap().to_bytes() == body);

        let [call, inbound] = [(); 2].map(|()| wait_for_capture(&mut reader));
        let RawOrigin::Inbound { call_slot, .. } = inbound.origin else { panic!("not inbound") };
        assert!(
            call.origin == RawOrigin::Call(CallContext { parent: inbound.id, slot: call_slot })
        );
        for exchange in [call.exchange, inbound.exchange] {
            assert_eq!(
                [&exchange.request.method, &exchange.request.target],
                [method.as_str(), "/orders?full=1"]
            );
            assert!(
                exchange.request.body == body && exchange.outcome.response().unwrap().body == body
            );
        }
    }
}

#[tokio::test]
async fn a_dropped_future_is_a_timed_out_call_or_an_aborted_request() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), 1 << 20);
    let stalled = service_fn(|_| pending::<Result<Response<Full<Bytes>>, Infallible>>());
    for layer in [TeeLayer::outbound(tee.clone()), TeeLayer::inbound(tee)] {
        drop(layer.layer(stalled).call(Request::new(Body::empty())));
    }
    assert_eq!(reader.read_next().unwrap().exchange.outcome, Outcome::Failure(Failure::Timeout));
    assert_eq!(reader.read_counters().inbound.dropped.get(DropReason::Aborted), 1);
}

#[tokio::test]
async fn a_response_that_is_dropped_or_fails_keeps_its_head_only_in_a_call() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), 1 << 20);
    let provider = service_fn(async |_| {
        let frames = futures::stream::iter([Ok("start"), Err(std::io::Error::other("reset"))]);
        Response::builder().status(202).header("x-id", "7").body(Body::from_stream(frames))
    });
    for (frame_count, failure) in [(1, Failure::Timeout), (2, Failure::Reset)] {
        for layer in [TeeLayer::outbound(tee.clone()), TeeLayer::inbound(tee.clone())] {
            let mut response =
                layer.layer(provider).call(Request::new(Body::empty())).await.unwrap();
            for _ in 0..frame_count {
                response.frame().await;
            }
        }
        assert_partial_response(reader.read_next().unwrap(), failure);
    }
    assert_eq!(reader.read_next().unwrap().exchange.outcome, Outcome::Failure(Failure::Reset));
    assert_eq!(reader.read_counters().inbound.dropped.get(DropReason::Aborted), 1);
}

#[tokio::test]
async fn unannounced_trailers_after_an_http2_body_with_a_length_are_copied() {
    let (tee, mut reader) = TestAgent::start().start_tee(&build_config(), 1 << 20);
    let service = service_fn(async |_| {
        let trailers = HeaderMap::from_iter([("sum".parse().unwrap(), 7.into())]);
        let body = Body::from("pong").with_trailers(async { Some(Ok(trailers)) });
        Response::builder().header("content-length", 4).body(body)
    });
    let request = Request::builder().version(http::Version::HTTP_2).body(Body::empty()).unwrap();
    let response = TeeLayer::inbound(tee).layer(service).call(request).await.unwrap();
    response.collect().await.unwrap();
    let outcome = reader.read_next().unwrap().exchange.outcome;
    assert_eq!(outcome.response().unwrap().trailers.get("sum"), Some(&b"7"[..]));
}

#[tokio::test]
async fn a_sandboxed_service_keeps_the_workers_context() {
    if std::env::var_os(SANDBOX_VARIABLE).is_none() {
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        command.arg("a_sandboxed_service_keeps_the_workers_context").env(SANDBOX_VARIABLE, "1");
        let output = command.output().unwrap();
        return shadowtee_testing::assert_contains(
            &String::from_utf8_lossy(&output.stdout),
            "ok. 1 passed",
        );
    }
    let directory = tempfile::tempdir().unwrap();
    let options = shadowtee_tee::TeeOptions::new("test", directory.path().join("tee.sock"));
    let tee = shadowtee_tee::Tee::start(options).unwrap();
    let member = CallContext { parent: Default::default(), slot: Default::default() }.to_string();
    let provider = service_fn(async |request: Request<_>| {
        assert_eq!(request.headers()["baggage"], member);
        Ok::<_, Infallible>(Response::new(Body::empty()))
    });
    let service = TeeLayer::inbound(tee.clone()).layer(TeeLayer::outbound(tee).layer(provider));
    let request = Request::builder().header("baggage", &member).body(Body::empty()).unwrap();
    service.oneshot(request).await.unwrap();
}
