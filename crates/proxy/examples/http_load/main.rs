//! The load generator and the echo server of `benches/gateway` and `benches/fleet`.
//!
//! General-purpose generators send on a 1 ms timer, which hides a difference of 0.1 ms.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "a benchmark")]

mod load;
mod workload;

use std::net::SocketAddr;
use std::time::Duration;

use clap::Parser;
use http::header::CONTENT_TYPE;
use http::{HeaderValue, Request, Response};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;

#[derive(Parser)]
enum Command {
    /// Answers each request with its own body.
    Serve {
        address: SocketAddr,
        #[arg(long, default_value_t = 0)]
        delay_ms: u64,
    },
    /// Sends requests, checks every response, and prints the result as JSON.
    Load(load::Options),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Serve { address, delay_ms } => serve(address, Duration::from_millis(delay_ms)),
        Command::Load(options) => load::run(&options),
    }
}

#[tokio::main]
async fn serve(address: SocketAddr, delay: Duration) -> anyhow::Result<()> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    let listener = socket.listen(4096)?;
    let echo = move |request: Request<Incoming>| async move {
        let body = request.into_body().collect().await?.to_bytes();
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let mut response = Response::new(Full::new(body));
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        hyper::Result::Ok(response)
    };
    loop {
        let stream = TokioIo::new(listener.accept().await?.0);
        tokio::spawn(http1::Builder::new().serve_connection(stream, service_fn(echo)));
    }
}
