//! A test's stand-in for the agent. The tests and benchmarks of every front end share it.
#![allow(dead_code, reason = "each user needs a different part")]

use std::path::PathBuf;

use shadowtee_capture::{RawCapture, Scheme};
use shadowtee_config::{CaptureConfig, SessionKey};
use shadowtee_tee::{
    Direction, ExchangeCopy, RequestHead, Tee, TeeListener, TeeOptions, TeeReader,
};
use shadowtee_testing::wait_until;
use tempfile::TempDir;

pub mod wire;

pub struct TestAgent {
    pub listener: TeeListener,
    pub socket: PathBuf,
    pub directory: TempDir,
}

impl TestAgent {
    pub fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let socket = directory.path().join("tee.sock");
        Self { listener: TeeListener::bind(&socket).unwrap(), socket, directory }
    }

    /// Waits for a tee, and gives it `config` and an unlimited lease.
    pub fn accept(&mut self, config: &CaptureConfig) -> TeeReader {
        let reader = wait_until("a tee", || self.listener.accept().unwrap());
        reader.set_lease_limit(u64::MAX);
        apply_config(&reader, config);
        reader
    }

    pub fn start_tee(&mut self, config: &CaptureConfig, ring_bytes: u64) -> (Tee, TeeReader) {
        let tee = Tee::start(TeeOptions { ring_bytes, ..TeeOptions::new("test", &self.socket) });
        (tee.unwrap(), self.accept(config))
    }
}

pub fn apply_config(reader: &TeeReader, config: &CaptureConfig) {
    reader.set_config(config);
    wait_until("the configuration", || reader.is_configured().then_some(()));
}

pub fn wait_for_capture(reader: &mut TeeReader) -> RawCapture {
    wait_until("a capture", || reader.read_next())
}

/// Reads and releases every complete capture.
pub fn drain_captures(reader: &mut TeeReader) -> Vec<RawCapture> {
    let captures = std::iter::from_fn(|| reader.read_next()).collect();
    reader.release(reader.cursor());
    captures
}

/// Sessions are identified by the header `x-customer`.
pub fn build_config() -> CaptureConfig {
    CaptureConfig {
        session_key: vec![SessionKey::Header("x-customer".into())],
        ..Default::default()
    }
}

pub fn to_fields<'a>(
    headers: &'a [(&str, &str)],
) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone {
    headers.iter().map(|(name, value)| (name.as_bytes(), value.as_bytes()))
}

pub fn build_head<H>(target: &str, headers: H) -> RequestHead<'_, H> {
    let (scheme, target) = (Scheme::Http, target.as_bytes());
    RequestHead {
        method: b"POST",
        scheme,
        authority: b"shop.test",
        target,
        headers,
        is_upgrade: false,
    }
}

/// Copies an exchange whose response repeats the request's headers and body.
pub fn copy_exchange(
    tee: &Tee,
    direction: Direction,
    target: &str,
    headers: &[(&str, &str)],
    body: &[u8],
) -> ExchangeCopy {
    let mut copy = tee.start_copy(direction, build_head(target, to_fields(headers)));
    copy.push_request_body(body);
    copy.end_request();
    copy.set_response_head(200, to_fields(headers));
    copy.push_response_body(body);
    copy.end_response();
    copy
}

/// Asserts that `capture` has status 202, the header `x-id: 7` and the body `start`, then `failure`.
pub fn assert_partial_response(capture: RawCapture, failure: shadowtee_capture::Failure) {
    let shadowtee_capture::Outcome::Partial(partial) = capture.exchange.outcome else {
        panic!("the outcome is {:?}", capture.exchange.outcome)
    };
    let response = partial.response;
    assert_eq!(
        (response.status, response.headers.get("x-id"), &response.body[..], partial.failure),
        (202, Some(&b"7"[..]), &b"start"[..], failure)
    );
}
