//! Draining, and restarting under load.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::Duration;

use shadowtee_proxy::{Proxy, ProxyOptions, StartError};
use shadowtee_testing::{allocate_address, wait_until};

use crate::harness::*;
use crate::support::wire::{Upstream, Wire};

#[test]
fn a_drain_finishes_the_exchanges_in_flight_and_closes_idle_connections() {
    let upstream = Upstream::bind();
    let proxy = RunningProxy::start(ProxyOptions {
        listen: allocate_address(),
        ..build_gateway(&upstream.url())
    });
    let mut idle_client = proxy.connect();
    let (mut client, mut server) = proxy.open(&upstream, POST);
    drop(proxy.shutdown);
    assert_eq!(idle_client.read_to_close(), "");
    wait_until("the listener to close", || TcpStream::connect(proxy.address).err());
    server.expect(POST).send(OK);
    assert_eq!(client.read_to_close(), OK.replace("\r\n\r\n", "\r\nconnection: close\r\n\r\n"));
    drop(client);
    proxy.thread.join().unwrap();
}

#[test]
fn a_drain_ends_at_its_timeout() {
    let upstream = Upstream::bind();
    let mut options = build_gateway(&upstream.url());
    options.config.drain_timeout = Duration::from_millis(50);
    let proxy = RunningProxy::start(options);
    let (mut client, _server) = proxy.open(&upstream, POST);
    drop(proxy.shutdown);
    proxy.thread.join().unwrap();
    assert_eq!(client.read_to_close(), "");
}

#[test]
fn a_successor_that_is_stopped_before_the_handover_leaves_its_predecessor_serving() {
    let (upstream, listen) = (Upstream::bind(), allocate_address());
    let build = || ProxyOptions { listen, replace: true, ..build_gateway(&upstream.url()) };
    let predecessor = RunningProxy::start(build());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(Proxy::bind(build()).unwrap().serve(async {})).unwrap();
    // The predecessor hands over again only once it has seen the first attempt fail.
    drop(Proxy::bind(build()).unwrap());
    let (mut client, mut server) = predecessor.open(&upstream, GET);
    server.expect(GET).send(OK);
    client.expect(OK);
}

fn serve_forever(upstream: Upstream) {
    upstream.listener.set_nonblocking(false).unwrap();
    for stream in upstream.listener.incoming().flatten() {
        thread::spawn(move || {
            for _ in BufReader::new(&stream).lines().map_while(Result::ok).filter(String::is_empty)
            {
                let _ = (&stream).write_all(OK.as_bytes());
            }
        });
    }
}

#[test]
fn replacing_a_proxy_under_load_fails_no_request() {
    let upstream = Upstream::bind();
    let (url, listen) = (upstream.url(), allocate_address());
    thread::spawn(|| serve_forever(upstream));
    let build = |replace| ProxyOptions { listen, replace, ..build_gateway(&url) };
    let mut proxy = RunningProxy::start(build(true));
    assert!(matches!(Proxy::bind(build(false)), Err(StartError::Listen { .. })));
    // A successor that exits before it serves leaves its predecessor running.
    drop(Proxy::bind(build(true)).unwrap());

    let (is_running, response_count) = (AtomicBool::new(true), AtomicUsize::new(0));
    thread::scope(|scope| {
        let run_client = |requests_per_connection| {
            while is_running.load(Relaxed) {
                let mut client = Wire::connect(listen);
                for _ in 0..requests_per_connection {
                    let response = client.send(GET).read_until("pong");
                    response_count.fetch_add(1, Relaxed);
                    if response.contains("connection: close") {
                        break;
                    }
                }
            }
        };
        for requests_per_connection in [1, 5, 500] {
            scope.spawn(move || run_client(requests_per_connection));
        }
        for _ in 0..5 {
            let expected_count = response_count.load(Relaxed) + 200;
            wait_until("traffic", || (response_count.load(Relaxed) > expected_count).then_some(()));
            let predecessor = std::mem::replace(&mut proxy, RunningProxy::start(build(true)));
            predecessor.thread.join().unwrap();
        }
        is_running.store(false, Relaxed);
    });
}
