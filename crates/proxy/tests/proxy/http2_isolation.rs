//! What one HTTP/2 stream does must not fail or delay another.

use std::io::Write;

use shadowtee_testing::assert_contains;

use crate::frames::*;
use crate::harness::*;
use crate::support::wire::Upstream;

const PING: u8 = 6;
const ACK: u8 = 1;
const CANCEL: u32 = 8;
/// HPACK for `GET http://a/`.
const GET_HEAD: &[u8] = b"\x82\x86\x84\x01\x01a";
/// HPACK for `:status: 200`.
const OK_HEAD: &[u8] = b"\x88";

fn start_http2_gateway() -> (RunningProxy, Upstream) {
    let upstream = Upstream::bind();
    (RunningProxy::start(use_http2(build_gateway(&upstream.url()))), upstream)
}

/// Reads until a frame of `expected_kind`, and returns its stream's ID and its payload.
fn read_until_frame(peer: &mut Http2Peer, expected_kind: u8) -> (u32, Vec<u8>) {
    loop {
        let (kind, stream_id, payload) = peer.read_frame();
        if kind == expected_kind {
            return (stream_id, payload);
        }
        assert!(kind != GOAWAY && kind != RST_STREAM, "frame {kind}: {}", payload.escape_ascii());
    }
}

#[test]
fn small_frames_for_a_stalled_client_keep_the_upstream_connection_open() {
    let (proxy, upstream) = start_http2_gateway();
    let mut client = Http2Peer::connect(&proxy);
    client.send_frame(HEADERS, END_HEADERS | END_STREAM, 1, GET_HEAD);
    let mut server = Http2Peer::accept(&upstream);
    let stream_id = server.read_request("");
    server.send_frame(SETTINGS, ACK, 0, b"");
    server.send_frame(HEADERS, END_HEADERS, stream_id, OK_HEAD);
    // The client's window takes 65,535 of them.
    server.0.0.write_all(&encode_frame(DATA, 0, stream_id, b"x").repeat(150_000)).unwrap();
    server.send_frame(PING, 0, 0, &[0; 8]);
    read_until_frame(&mut server, PING);
    let mut other_client = proxy.connect();
    other_client.send(GET);
    let stream_id = server.read_request("");
    server.send_response(stream_id);
    other_client.expect("HTTP/1.1 204");
}

#[test]
fn many_cancelled_or_open_streams_leave_room_for_another() {
    let (proxy, upstream) = start_http2_gateway();
    let mut client = Http2Peer::connect(&proxy);
    let mut frames = Vec::new();
    for stream_id in (1..600).step_by(2) {
        frames.extend(encode_frame(HEADERS, END_HEADERS | END_STREAM, stream_id, GET_HEAD));
        if stream_id < 200 {
            frames.extend(encode_frame(RST_STREAM, 0, stream_id, &CANCEL.to_be_bytes()));
        }
    }
    // The gateway itself answers a request without an authority.
    frames.extend(encode_frame(HEADERS, END_HEADERS | END_STREAM, 601, &GET_HEAD[..3]));
    client.0.0.write_all(&frames).unwrap();
    assert_eq!(read_until_frame(&mut client, HEADERS).0, 601);
    drop(upstream);
}

#[test]
fn a_connection_that_has_answered_nothing_gets_no_further_request() {
    let (proxy, upstream) = start_http2_gateway();
    let mut client = proxy.connect();
    client.send(GET);
    let mut silent_server = Http2Peer::accept(&upstream);
    silent_server.read_request("");
    drop(client);
    read_until_frame(&mut silent_server, RST_STREAM);
    let mut client = proxy.connect();
    client.send(GET);
    let mut server = Http2Peer::accept(&upstream);
    let stream_id = server.read_request("");
    server.send_response(stream_id);
    client.expect("HTTP/1.1 204");
}

#[test]
fn a_drained_connection_takes_frames_until_its_client_closes() {
    let (proxy, _upstream) = start_http2_gateway();
    let mut client = Http2Peer::connect(&proxy);
    read_until_frame(&mut client, SETTINGS);
    drop(proxy.shutdown);
    read_until_frame(&mut client, GOAWAY);
    let (_, payload) = read_until_frame(&mut client, PING);
    client.send_frame(PING, ACK, 0, &payload);
    std::io::copy(&mut client.0.0, &mut std::io::sink()).unwrap();
    // This exceeds the sockets' buffers, so it fails if the gateway has closed its socket.
    client.0.0.write_all(&vec![0; 32 << 20]).unwrap();
}

#[test]
fn a_complete_body_does_not_wait_for_the_end_of_its_stream() {
    let (proxy, upstream) = start_http2_gateway();
    let mut client = proxy.connect();
    client.send(GET);
    let mut server = Http2Peer::accept(&upstream);
    let stream_id = server.read_request("");
    // The second field is `content-length: 4`.
    server.send_frame(HEADERS, END_HEADERS, stream_id, b"\x88\x0f\x0d\x014");
    server.send_frame(DATA, 0, stream_id, b"pong");
    client.read_until("pong");
}

#[test]
fn announced_trailers_after_a_body_with_a_length_reach_an_http1_client() {
    assert_trailers_arrive(GET, b"\x00\x07trailer\x03sum");
}

#[test]
fn unannounced_trailers_reach_an_http1_client_that_accepts_trailers() {
    assert_trailers_arrive(&GET.replace("Host", "TE: trailers\r\nHost"), b"");
}

/// E5: the head has been sent with its length before the trailers are known.
#[test]
#[should_panic(expected = "transfer-encoding: chunked")]
fn unannounced_trailers_reach_any_http1_client() {
    assert_trailers_arrive(GET, b"");
}

/// The response to `request` has a length, the HPACK-encoded `extra_fields`, and a trailer.
fn assert_trailers_arrive(request: &str, extra_fields: &[u8]) {
    let (proxy, upstream) = start_http2_gateway();
    let mut client = proxy.connect();
    client.send(request);
    let mut server = Http2Peer::accept(&upstream);
    let stream_id = server.read_request("");
    server.send_frame(
        HEADERS,
        END_HEADERS,
        stream_id,
        &[b"\x88\x0f\x0d\x014", extra_fields].concat(),
    );
    server.send_frame(DATA, 0, stream_id, b"pong");
    server.send_frame(HEADERS, END_HEADERS | END_STREAM, stream_id, b"\x00\x03sum\x017");
    let head = client.read_head();
    assert_contains(&head, "transfer-encoding: chunked");
    assert!(!head.contains("content-length"), "{head}");
    client.expect("4\r\npong\r\n0\r\nsum: 7\r\n\r\n");
}

#[test]
fn small_frames_of_stalled_uploads_keep_the_client_connection_open() {
    // Together they exceed h2's budget of 512 MiB, at 255 bytes for each frame.
    const STREAM_COUNT: u32 = 12;
    const FRAME_COUNT: usize = 250_000;
    let (proxy, upstream) = start_http2_gateway();
    let mut client = Http2Peer::connect(&proxy);
    for stream_id in (1..2 * STREAM_COUNT).step_by(2) {
        client.send_frame(HEADERS, END_HEADERS, stream_id, b"\x83\x86\x84\x01\x01a");
    }
    read_until_frame(&mut client, SETTINGS);
    client.send_frame(SETTINGS, ACK, 0, b"");
    for stream_id in (1..2 * STREAM_COUNT).step_by(2) {
        client.0.0.write_all(&encode_frame(DATA, 0, stream_id, b"x").repeat(FRAME_COUNT)).unwrap();
    }
    client.send_frame(PING, 0, 0, &[0; 8]);
    read_until_frame(&mut client, PING);
    drop(upstream);
}

#[test]
fn a_response_that_ends_with_its_head_gets_a_length_only_over_http1() {
    let (proxy, upstream) = start_http2_gateway();
    let mut client = Http2Peer::connect(&proxy);
    client.send_frame(HEADERS, END_HEADERS | END_STREAM, 1, GET_HEAD);
    let mut server = Http2Peer::accept(&upstream);
    let stream_id = server.read_request("");
    server.send_frame(HEADERS, END_HEADERS | END_STREAM, stream_id, OK_HEAD);
    assert_eq!(read_until_frame(&mut client, HEADERS).1, OK_HEAD);
    let mut client = proxy.connect();
    client.send(GET);
    let stream_id = server.read_request("");
    server.send_frame(HEADERS, END_HEADERS | END_STREAM, stream_id, OK_HEAD);
    client.expect("HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n");
}
