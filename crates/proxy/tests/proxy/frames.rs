//! HTTP/2 frames, for tests that need exact control of them.

use std::io::{Read, Write};

use shadowtee_proxy::ProxyOptions;

use crate::harness::RunningProxy;
use crate::support::wire::{Upstream, Wire};

pub const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
pub const RST_STREAM: u8 = 3;
pub const SETTINGS: u8 = 4;
pub const GOAWAY: u8 = 7;
pub const END_STREAM: u8 = 1;
pub const END_HEADERS: u8 = 4;
pub const REFUSED_STREAM: u32 = 7;
pub const INTERNAL_ERROR: u32 = 2;
/// HPACK for `:status: 204`.
pub const NO_CONTENT: u8 = 0x89;

/// An HTTP/2 client or server that a test drives frame by frame.
pub struct Http2Peer(pub Wire);

impl Http2Peer {
    pub fn accept(upstream: &Upstream) -> Self {
        let mut server = Self(upstream.accept());
        server.0.read_until("SM\r\n\r\n");
        server.send_frame(SETTINGS, 0, 0, b"");
        server
    }

    pub fn connect(proxy: &RunningProxy) -> Self {
        let mut client = Self(proxy.connect());
        client.0.send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n");
        client.send_frame(SETTINGS, 0, 0, b"");
        client
    }

    pub fn send_frame(&mut self, kind: u8, flags: u8, stream_id: u32, payload: &[u8]) {
        self.0.0.write_all(&encode_frame(kind, flags, stream_id, payload)).unwrap();
    }

    pub fn send_goaway(&mut self, last_stream_id: u32) {
        self.send_frame(GOAWAY, 0, 0, &[last_stream_id.to_be_bytes(), [0; 4]].concat());
    }

    pub fn send_response(&mut self, stream_id: u32) {
        self.send_frame(HEADERS, END_HEADERS | END_STREAM, stream_id, &[NO_CONTENT]);
    }

    /// Returns the type, the stream's ID and the payload.
    pub fn read_frame(&mut self) -> (u8, u32, Vec<u8>) {
        let mut prefix = [0; 9];
        self.0.0.read_exact(&mut prefix).unwrap();
        let mut payload = vec![0; usize::from(u16::from_be_bytes([prefix[1], prefix[2]]))];
        self.0.0.read_exact(&mut payload).unwrap();
        (prefix[3], u32::from_be_bytes(prefix[5..].try_into().unwrap()), payload)
    }

    /// Reads until a request's body is `expected_body`. Returns its stream's ID.
    pub fn read_request(&mut self, expected_body: &str) -> u32 {
        let mut body = Vec::new();
        loop {
            let (kind, stream_id, payload) = self.read_frame();
            body.extend(payload.iter().filter(|_| kind == DATA));
            if matches!(kind, DATA | HEADERS) && body.len() >= expected_body.len() {
                assert_eq!(String::from_utf8(body).unwrap(), expected_body);
                return stream_id;
            }
        }
    }
}

pub fn use_http2(mut options: ProxyOptions) -> ProxyOptions {
    options.config.upstream_http2 = true;
    options
}

pub fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let prefix = [0, 0, payload.len() as u8, kind, flags];
    [&prefix[..], &stream_id.to_be_bytes(), payload].concat()
}
