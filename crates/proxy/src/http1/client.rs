//! Sends encoded requests and returns whole responses, for a caller that relays nothing.

use std::io;

use http::StatusCode;
use shadowtee_capture::{Headers, Response};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use super::{IdleConnection, Reader};
use crate::message::{BodySize, BodySource, Fields, Frame, ResponseSource};
use crate::socket::Socket;

const MAX_BODY_BYTES: usize = 64 << 20;

/// An HTTP/1.1 connection that accepts the responses that the proxy accepts from an upstream.
pub struct ClientConnection {
    socket: Socket,
    reader: Reader,
    is_request_complete: bool,
}

impl ClientConnection {
    /// Takes over a connected `stream`.
    pub fn new(stream: TcpStream) -> Self {
        Self::from_socket(Socket::new(stream))
    }

    fn from_socket(socket: Socket) -> Self {
        Self { reader: Reader::new(socket.clone()), socket, is_request_complete: true }
    }

    /// Whether the last exchange is complete, and the server has not announced a close.
    pub fn is_keep_alive(&self) -> bool {
        self.is_request_complete && self.reader.is_reusable()
    }

    /// Whether the last exchange is complete, and the server has not closed the connection.
    pub fn is_reusable(&mut self) -> bool {
        self.is_keep_alive() && self.reader.is_silent()
    }

    /// Sends `request`, an encoded message, and returns the final response without hop-by-hop
    /// fields. Fails if that is incomplete or malformed, or if its body exceeds 64 MiB.
    pub async fn send_request(&mut self, request: &[u8], is_head: bool) -> io::Result<Response> {
        self.is_request_complete = false;
        // A server may respond, or close, before it has read a large body.
        let write = async {
            self.is_request_complete = self.socket.write_all(request).await.is_ok();
            std::future::pending().await
        };
        let response = tokio::select! {
            biased;
            never = write => never,
            response = read_response(&mut self.reader, is_head) => response,
        }?;
        self.is_request_complete &= response.status != StatusCode::SWITCHING_PROTOCOLS;
        self.reader.shrink_buffer();
        Ok(response)
    }
}

impl IdleConnection for Box<ClientConnection> {
    fn is_silent(&mut self) -> bool {
        self.is_reusable()
    }

    fn count_requests(&self) -> u64 {
        self.reader.count_requests()
    }
}

async fn read_response(reader: &mut Reader, is_head: bool) -> io::Result<Response> {
    reader.expect_response(is_head);
    let head = loop {
        let head = reader.read_response().await?;
        if !head.status.is_informational() || head.status == StatusCode::SWITCHING_PROTOCOLS {
            break head;
        }
    };
    let mut body = match head.body_size {
        BodySize::Known(length) => Vec::with_capacity(check_body_length(length)?),
        BodySize::Empty | BodySize::Unknown => Vec::new(),
    };
    loop {
        match reader.take_frame()? {
            None => reader.fill().await?,
            Some(Frame::Data(data)) => {
                check_body_length((body.len() + data.len()) as u64)?;
                body.extend_from_slice(data);
            }
            Some(Frame::End(trailers)) => {
                return Ok(Response {
                    status: head.status.as_u16(),
                    headers: to_headers(&head.fields),
                    body: body.into(),
                    trailers: trailers.as_ref().map(to_headers).unwrap_or_default(),
                });
            }
        }
    }
}

fn check_body_length(length: u64) -> io::Result<usize> {
    let length = usize::try_from(length).ok().filter(|&length| length <= MAX_BODY_BYTES);
    length.ok_or_else(|| io::Error::other(format!("the body exceeds {MAX_BODY_BYTES} bytes")))
}

fn to_headers(fields: &Fields) -> Headers {
    // A field's two length prefixes take less than twice its line.
    let mut headers = Headers::with_capacity(fields.as_lines().len() * 2);
    for (name, value) in fields.iter() {
        headers.push(str::from_utf8(name).expect("a parsed field name is a token"), value);
    }
    headers
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use tokio::io::{AsyncReadExt, Chain, DuplexStream, Join, Sink};

    use super::*;
    use crate::socket::Transport;

    impl Transport for Join<Chain<Cursor<Vec<u8>>, Cursor<Vec<u8>>>, Sink> {
        fn reset_on_close(&self) {}
    }

    impl Transport for DuplexStream {
        fn reset_on_close(&self) {}
    }

    /// Reads `wire` split at every offset, and returns `STATUS BODY TRAILERS KEEP_ALIVE`.
    async fn describe_response(wire: &str, is_head: bool) -> Option<String> {
        let mut descriptions = Vec::new();
        for offset in 0..wire.len() {
            let (first, second) = wire.as_bytes().split_at(offset);
            let input = Cursor::new(first.to_vec()).chain(Cursor::new(second.to_vec()));
            let socket = Socket::new(tokio::io::join(input, tokio::io::sink()));
            let mut connection = ClientConnection::from_socket(socket);
            descriptions.push(connection.send_request(b"", is_head).await.ok().map(|response| {
                let (body, trailers) = (String::from_utf8_lossy(&response.body), response.trailers);
                format!(
                    "{} {body} {trailers:?} {}",
                    response.status,
                    connection.reader.is_reusable()
                )
            }));
        }
        descriptions.dedup();
        assert_eq!(descriptions.len(), 1, "{wire:?} depends on the split: {descriptions:?}");
        descriptions.remove(0)
    }

    #[tokio::test]
    async fn reads_every_framing() {
        for (wire, expected) in [
            ("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok", "200 ok {} true"),
            (
                "HTTP/1.1 200 OK\r\nconnection: Close\r\ncontent-length: 2\r\n\r\nok",
                "200 ok {} false",
            ),
            ("HTTP/1.0 200 OK\r\ncontent-length: 2\r\n\r\nok", "200 ok {} false"),
            ("HTTP/1.1 200 OK\r\n\r\nuntil close", "200 until close {} false"),
            ("HTTP/1.1 103 Hints\r\nlink: </a>\r\n\r\nHTTP/1.1 204 None\r\n\r\n", "204  {} true"),
            ("HTTP/1.1 304 Same\r\ncontent-length: 9\r\n\r\n", "304  {} true"),
            (
                "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n\
                 2;x=y\r\nab\r\nA\r\n0123456789\r\n0\r\nChecksum: 7\r\n\r\n",
                r#"200 ab0123456789 {"checksum": "7"} true"#,
            ),
        ] {
            assert_eq!(describe_response(wire, false).await.as_deref(), Some(expected));
        }
        let head = "HTTP/1.1 200 OK\r\ncontent-length: 9\r\n\r\n";
        assert_eq!(describe_response(head, true).await.as_deref(), Some("200  {} false"));
    }

    #[tokio::test]
    async fn rejects_truncated_malformed_and_oversized_responses() {
        for wire in [
            "HTTP/1.1 200 OK\r\ncontent-",
            "HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\nok",
            "HTTP/1.1 200 OK\r\ncontent-length: 2\r\ncontent-length: 1\r\n\r\nok",
            "HTTP/1.1 200 OK\r\ncontent-length: 99999999999\r\n\r\nok",
            "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n2\r\nok\r\n",
            "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\nok\r\n0\r\n\r\n",
            "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\nffffffffffffffff\r\nok",
            "HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\ncontent-length: 1\r\n\r\n0\r\n\r\n",
            "SSH-2.0\r\n\r\n",
        ] {
            assert_eq!(describe_response(wire, false).await, None, "{wire:?}");
        }
    }

    #[tokio::test]
    async fn reads_the_response_while_the_request_is_incomplete() {
        let (client, mut server) = tokio::io::duplex(64);
        server.write_all(b"HTTP/1.1 413 Too Large\r\ncontent-length: 0\r\n\r\n").await.unwrap();
        let mut connection = ClientConnection::from_socket(Socket::new(client));
        let response = connection.send_request(&[0; 1000], false);
        let response = tokio::time::timeout(shadowtee_testing::TIMEOUT, response).await;
        assert_eq!(response.unwrap().unwrap().status, 413);
        assert!(!connection.is_reusable());
    }
}
