//! A service with the tee on its server and on its client.
//!
//! ```sh
//! cargo run -p shadowtee-tee --example tower_service -- 127.0.0.1:8080 http://127.0.0.1:9000/ data/agent/a/tee.sock
//! curl --data 'amount=5' http://127.0.0.1:8080/orders
//! ```

use std::error::Error;
use std::io::Write;

use axum::Router;
use axum::body::Body;
use axum::extract::Request;
use axum::response::IntoResponse;
use axum::routing::post;
use http::StatusCode;
use hyper_util::client::legacy::Client;
use hyper_util::rt::TokioExecutor;
use shadowtee_tee::tower::TeeLayer;
use shadowtee_tee::{Tee, TeeOptions};
use tower::{Layer, ServiceExt};

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [listen_address, provider_url, agent_socket] = arguments.as_slice() else {
        return Err("usage: tower_service LISTEN_ADDRESS PROVIDER_URL AGENT_SOCKET".into());
    };
    let provider_url: http::Uri = provider_url.parse()?;
    let tee = Tee::start(TeeOptions::new("orders", agent_socket))?;
    let client = Client::builder(TokioExecutor::new()).build_http();
    let client = TeeLayer::outbound(tee.clone()).layer(client);

    let create_order = async move |request: Request| {
        let (head, body) = request.into_parts();
        let mut call = Request::new(body);
        (*call.method_mut(), *call.uri_mut()) = (head.method, provider_url);
        // OpenTelemetry's baggage propagator does this in a service that uses it.
        if let Some(baggage) = head.headers.get("baggage") {
            call.headers_mut().insert("baggage", baggage.clone());
        }
        match client.oneshot(call).await {
            Ok(response) => response.map(Body::new),
            Err(_) => StatusCode::BAD_GATEWAY.into_response(),
        }
    };
    let router = Router::new().route("/orders", post(create_order)).layer(TeeLayer::inbound(tee));
    let listener = tokio::net::TcpListener::bind(listen_address).await?;
    writeln!(std::io::stdout(), "listening on {}", listener.local_addr()?)?;
    Ok(axum::serve(listener, router).await?)
}
